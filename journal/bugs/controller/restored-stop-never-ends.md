# A stop never ended after a restore

**Found by** a tester (a model) of the handoff. A VM had moved and ended since the backup. It stayed `stopping`, and its replicas were not rebuilt.

**Cause.** Only a forced stop made the leader trust such a record again.

**Fix.** It does so once every host has reported and the replicas name no other holder. `needs_manual_start` now prevents the restart that the staleness prevented.

**What failed.** The verification of restarted replicas later blocked the rebuild again, since the restored record lacks the VM's final positions. The leader now takes the positions of the verified replicas that answer the stop's mark as exact, for its term.

**Test.** `TestStopOfAVMThatMovedAndEndedSinceTheBackupEnds`, `TestStopOfALostVMLetsItsReplicasRestartWithOneStoreDown`.
