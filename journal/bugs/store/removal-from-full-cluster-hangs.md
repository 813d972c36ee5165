# `store remove` waited in a cluster without space

**Found by** a tester (a model) of the store. With four nodes at 86 to 92%, the command was accepted and never ended.

**Cause.** [An earlier fix](eviction-refuses-removal.md) counted every node that had been overfull as a target, also one that could give up nothing.

**Fix.** Such a node counts only if the segment fits, a replica is leaving it, or another node can take one of its replicas. A replica that has left counts as free space until the node reports that. A first version did not check that the other node had space for that replica, and the tester's script still failed.

**Test.** `TestRemovalFromAFullClusterIsRefused`.
