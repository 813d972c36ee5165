# `store remove` waited if no replica fitted on nodes below 82%

**Found by** a tester (a model) of the store, with four nodes at 72% and replicas of 23% of a node.

**Cause.** [The refusal](removal-from-full-cluster-hangs.md) counted each node below 82% as a target, whatever the replica's size.

**Fix.** Such a node gets the same checks as an overfull one. The check is per replica: if each fits and their sum does not, the removal still moves some and then waits, and `store list` names the cause.

**Test.** `TestRemovalIsRefusedIfNoReplicaFitsBelowTheMoveLimit`. `TestRemovalIsRefusedIfItsReplicasExceedTheTotalSpace` shows the remaining wait, `removal-beyond-total-space-waits`, and is expected to fail.
