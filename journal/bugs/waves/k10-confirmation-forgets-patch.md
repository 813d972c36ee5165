# A confirmation of restored records forgot a running patch

**Found by** a model tester that followed the admitted faults. After a restore during a hook, the host took a VM, and the hook's reboot lost it.

**Cause.** Only the controllers' records had the permit.

**Fix.** The leader sends each change of a permit to its holder's agent, in the release mark that agents have stored since 0.3.0, and reports the host safe only after the echo. A leader adopts a mark whose sequence its records lack, as if its wave had been aborted.
The hook's runner can then still report its end. A host that is safe by a cordon alone has a mark too.

**Cost.** One round trip before "safe", and one more write of the host's record for each change of its permit. Marks begin once `controller-records-5` is enabled, since a leader of 0.4.0 would clear none.

**A reboot before the report** (`restore-forgets-permit-after-reboot`). The mark ended with the host's boot, so a host that crashed during its hook while no leader had the permit reported none.
The agent now also syncs it to its `--state-directory`, which the packaged unit provides. A later boot reports it without the ban on starting guests, and the leader applies that boot to the permit before it adopts it.
Cordoning every host that has rebooted since the backup was rejected, since it would leave no host in service after a power cut. The fix costs one synced file per change of a permit. The agent waits for it for at most 1 s, so that a host with a failing disk remains patchable.

**Not covered.** An agent without a state directory, and a patch that erases it. The operator's confirmation still answers for these. [Machines without an agent](restore-forgets-permit-without-agent.md) have their own marks.

**Tests.** `TestRestoreAdoptsTheHookThatItsRecordsLack`, `TestRestoreKeepsEveryHostThatWasSafeCordoned`, `TestRestoreKeepsThePermitOfAHostThatRebootsBeforeItReports`, `TestAdoptedPermitCountsTheRebootThatFollowedItsHook`,
and `TestConfirmationKeepsThePatchOfAHostThatHasRebooted` on real processes.
