# A removal counted the space of nodes that cannot take its replicas

**Found by** a tester (a model) of the store. With three nodes and a small fourth, `store remove` moved one replica of three and then waited.

**Cause.** [The check of the total space](removal-without-space-still-waits.md) counted the two peers, which already had every segment.

**Fix.** Nodes whose failure domain excludes every replica of the removed node count only up to the data that the other targets could evict to them. The estimate still errs towards accepting: it counts disconnected nodes, and all the space of a node that may take one replica. An accepted removal can therefore still wait, and `store list` names the cause.

**Test.** `TestRemovalIgnoresTheFreeSpaceOfPeers`.

The remainder is `accepted-removal-waits-for-space`, and `TestRemovalIgnoresTheFreeSpaceOfADisconnectedNode` is expected to fail.
