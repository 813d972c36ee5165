# `store remove` waited if no replica fitted on nodes below 82%

**Found by** a tester (a model) of the store, with four nodes at 72% and replicas of 23% of a node.

**Cause.** [The refusal](removal-from-full-cluster-hangs.md) counted each node below 82% as a target, whatever the replica's size.

**Fix.** Such a node gets the same checks as an overfull one. The sum of the replicas must also fit in the other nodes' total space. That check is skipped while sizes change, and if a segment is degraded, since a partial removal may repair it. A removal that is accepted and runs out of space waits, and `store list` names the cause.

**Test.** `TestRemovalIsRefusedIfNoReplicaFitsBelowTheMoveLimit` and `TestRemovalIsRefusedIfItsReplicasExceedTheTotalSpace`.
