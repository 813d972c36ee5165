# A stop never ended after a restore

**Found by** a tester (a model) of the handoff. A VM had moved and ended since the backup. It stayed `stopping`, and its replicas were not rebuilt.

**Cause.** Only a forced stop made the leader trust such a record again.

**Fix.** It does so once every host has reported and the replicas name no other holder. `needs_manual_start` now prevents the restart that the staleness prevented.

**Test.** `TestStopOfAVMThatMovedAndEndedSinceTheBackupEnds`.
