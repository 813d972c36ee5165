# A confirmation of restored records forgot a running patch

**Found by** a model tester that followed the admitted faults. After a restore during a hook, the host took a VM, and the hook's reboot lost it.

**Cause.** Only the controllers' records had the permit.

**Fix.** The leader sends each change of a permit to its holder's agent, in the release mark that agents have stored since 0.3.0, and reports the host safe only after the echo. A leader adopts a mark whose sequence its records lack, as if its wave had been aborted.
The hook's runner can then still report its end. A host that is safe by a cordon alone has a mark too.

**Cost.** One round trip before "safe", and one more write of the host's record for each change of its permit. Marks begin once `controller-records-5` is enabled, since a leader of 0.4.0 would clear none.

**Not covered.** The mark ends with the host's boot, so a host that crashes during its hook while no leader has the permit reports none. Machines without an agent store none. Until a host has reported, its store node does not count as down. The operator's confirmation still answers for these.

The first case is `restore-forgets-permit-after-reboot`. An agent has no state that outlasts a boot, so that host reports what one reports that has merely crashed. Cordoning every host that has rebooted since the backup would leave no host in service after a power cut. A fix needs a durable directory on each host.

**Tests.** `TestRestoreKeepsThePermitOfAHostThatRebootsBeforeItReports` is expected to fail. `TestRestoreAdoptsTheHookThatItsRecordsLack`, `TestRestoreKeepsEveryHostThatWasSafeCordoned`.
