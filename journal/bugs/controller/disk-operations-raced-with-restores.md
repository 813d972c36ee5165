# Disk operations gave wrong answers beside restores and failovers

**Found by** adding resizes, limits and snapshots to the deterministic simulation (`diskoperations.go`). Its guest uses the new end of the disk as soon as a resize returns, and each snapshot is checked as one read that lasts as long as its command.
The earlier tests ran each operation on real processes beside one fault at a time, and had passed. The first 60 seeds had 10 failures.

| Share of seeds | What happened | Cause | Fix |
|---|---|---|---|
| 8 of 60 | A confirmed snapshot had later contents | A backup had its creation in progress. The restored controller deleted the cut as abandoned, and took another under the same name | A restored creation fails, without a tombstone |
| 1 of 60 | A resize returned, and the guest's read of the new blocks failed | Between the source's release and the destination's report, the VM has no owner, which was taken for stopped | The call waits for an attempt or a granted start |
| 1 of 2,800 | The same, after a restore | A host had reported the VM and not yet shown its grant | The call is repeated until it has |
| 3 of about 2,500 | A resize never returned, and the guest never got it | The reconciliation that closed an attempt had already skipped the settings, and none followed | It queues another |
| 1 of about 2,500 | A snapshot lacked the end of its disk | A restored record had the size from before a growth | An attempt needs a quorum that has confirmed the recorded configuration |
| 1 of 600 | A learner copied without end | Two sources each had an unconfirmed cut that the other lacked, and a restored controller deletes neither. Each made the learner start again | The learner first records the cuts that the source lacks as deleted |

Reading the code and using the commands found more:

- A snapshot of a VM omitted a disk that was attached during its creation. It now fails.
- An export of an incomplete clone fenced the copy for good. It is now refused.
- A snapshot that was deleted after a backup was `ready` after the restore. It is `unknown` until a quorum reports it.
- Deleting a UEFI VM marked its snapshots as damaged, because its variables went with it.
- An incremental export could replace the manifest of its own base.

**Not fixed.** Both need a restore, and the simulation allows exactly these.

- [A corrupt block](../store/unknown-snapshot-keeps-disk-degraded.md) that only one replica retained, for a cut that the others lacked, kept its segment degraded. That is since fixed.
- [A limit](limit-outlasts-restore.md) that was first set after the backup stayed on the running VM until it moved or restarted.

**Tests.** `TestDiskOperationsKeepThePromisesUnderEveryFault`, `TestLearnerCopiesFromSourcesWithDifferentUnconfirmedCuts`, `core/snapshot_test.go` and `test/storage/diskrace_test.go`.
