# After an orderly restart beside a dead voter, a disk waited for `store abandon`

**Found by** the promise audit, and listed as a limit.

**Cause.** Only a host's exact position or both peers verified a restarted replica. If the disk's host had lost power and a voter was dead, neither existed.

**Fix.** A [stop record](../../decisions/stop-records.md) is an exact position. After a crash the wait remains, and that page shows why it must.

**Test.** `TestOrderlyRestartsBesideADeadVoterNeedNoExactPosition`, `TestCopyOfAStoppedDirectoryWaitsForTheAbsentVoter` and `model/storestop.pml`. The simulation has the faults `orderly-restart` and `stopped-copy-rollback`, and detects the mutation `keep-stop-record`.
