# After a restore, a restarted store node refused the position of a running VM

**Found by** seed 82044202 of the simulation, once its operator gave `store abandon` less often. A model tester repeated it on real processes.

**Symptom.** Restored records lacked a migration, and a later attempt had had a higher grant. One voter was wiped, and another restarted before the VM's host had reported. The VM stalled, and `vm show` advised `store abandon`. Another restart of that node ended the stall. Release 0.4.0 does not stall.

**Cause.** The [fix of K18](k18-superseded-owner-verifies-replica.md) names every grant below the last as superseded while a VM has no owner. Restored records have none until the host reports, so the admission named the running copy's grant, and the node kept that for its whole boot.

**Fix.** Such an entry is provisional. While the segment has no usable quorum, the controller sends the current number, and the node lowers a provisional entry to it. That is the number that another restart would have got.

**Rejected.** Naming fewer grants in the admission: until the host reports, the higher grant may have written. Lowering every entry: a later restore would weaken an admission from current records.

**Cost.** Two fields, which a 0.4.0 node ignores. A cluster that was never restored sends nothing more.

**What failed.** The first version counted the sent number in a replica's steady state, so its segment never shared a group again, and no rebalance moved it. `TestLibvirtOrderKeepsThePromises` showed that.

**Tests.** `TestAdmissionAfterARestoreIsCorrectedOnceTheRunningCopyReports`, `TestOnlyAProvisionalSupersededGrantIsLowered`.
