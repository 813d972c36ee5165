# A removal counted the space of nodes that cannot take its replicas

**Found by** a tester (a model) of the store. With three nodes and a small fourth, `store remove` moved one replica of three and then waited.

**Cause.** [The check of the total space](removal-without-space-still-waits.md) counted the two peers, which already had every segment.

**Fix.** A target counts with at most the replicas that its failure domain allows. Its other space counts only up to the data that the other targets could evict to it. Disconnected nodes and those with a failing disk do not count.

**What no check can do.** The answer is exact only for an instant, since guests write during the moves, and packing replicas into nodes is NP-hard. So the estimate errs towards accepting, and `store list` names the cause of a wait.
A removal of a node with a degraded segment is accepted on purpose: the node may be failing, and each replica that fits elsewhere is one repaired.

**Tests.** `TestRemovalIgnoresTheFreeSpaceOfPeers` and `TestRemovalIgnoresTheFreeSpaceOfADisconnectedNode`.
