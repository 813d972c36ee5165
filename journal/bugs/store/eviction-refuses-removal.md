# An eviction made `store remove` fail for some seconds

**Found by** `TestFullStoreStopsOnlyNewBlocksAndCanBeEmptied`, once on a busy machine. Three nodes were full, and a fourth was started for the removal of one. `store remove` said that a segment had no node with free space.

**Cause.** Before the command ran, the full nodes had each moved a replica to the fourth, so the removal had to refill one of them. That is allowed for a node that has been overfull. But the check skipped a node that still reported that it was full, which it does for some seconds after an eviction. It also learned that a node was overfull only once a second, and an eviction could be faster.

**Fix.** Each heartbeat records whether the node is overfull, and such a node counts as a target even while it is full. The move itself still waits until it has space, and `store list` gives the reason.

**Test.** `TestRemovalWaitsForAFullNodeThatHasGivenUpAReplica`.
