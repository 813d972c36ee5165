# An empty directory counted as the search of a former replica

**Found by** a tester (a model) of the store.

**Symptom.** A completed, unsettled write was intact only on a replaced voter. That node started once with an empty directory, a waiting
recovery stored the block as lost, and the intact copy was dropped when the old directory returned.

**Cause.** The controller and the members identified a former replica by its node's name, so any directory's answer completed the search.

**Fix.** The segment's record keeps each replaced voter with its incarnation (`replaced_voters`). The controller names that incarnation to the
members, and a reply names the one that answered. Another directory still repairs what it has, but does not complete the search.
`store abandon` gives up the absent incarnations, also of a connected node.

**Cost.** A block without an intact copy on any member waits for `store abandon` after a wipe or rollback of a former voter. A voter that a
controller of an earlier release replaced has no recorded incarnation, so its node's current directory counts.

**Tests.** `TestEmptyDirectoryOfAFormerReplicaDoesNotCountAsSearched`, `TestAbandoningAConnectedStoreEndsTheWaitForItsPreviousDirectory`,
`TestRecoveryWaitsWhileAFormerVoterRunsOnAnEmptyDirectory`.
