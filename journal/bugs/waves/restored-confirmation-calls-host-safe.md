# A restored confirmation called an occupied host safe

**Found by** a tester (a model) of the operator's tools. `host drain` exited with 0 for a disconnected host that had returned since the backup and ran a VM.

**Cause.** The backup's confirmation counted as current. A store node's did too.

**Fix.** `--restore-from` drops the confirmations of hosts and store nodes. Since a snapshot has no marks, a disconnected host is safe only on a confirmation of the current term.

**Cost.** After a change of leader, a drain or wave that includes a dead host waits until it is confirmed down again.

**Test.** `TestRestoredConfirmationDoesNotCoverALaterBoot`, `TestRestoredStoreConfirmationDoesNotReplaceAQuorum`.
