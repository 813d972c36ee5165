# After a restore, a timeout let `disk delete` remove a disk with a snapshot

**Found by** a model tester of the restore fixes. With the disk's store nodes absent, the deletion was refused until `--store-dead-after` had passed. It then succeeded, and the returning nodes erased a snapshot that was later than the backup.

**Cause.** The wait for absent voters took a dead node for one that an operator had given up.

**Fix.** The deletion of a restored disk without a quorum waits until each voter has connected, or is removed or confirmed down. Cost: a node that never returns needs `store confirm-down`, which the refusal names.

**Test.** `TestDeletionAfterARestoreWaitsForDeadStoreNodes`.
