# An unknown snapshot kept its disk degraded

**Found by** [the simulation of disk operations](../controller/disk-operations-raced-with-restores.md), which deletes such a snapshot as an operator would.

**Cause.** A restored controller deletes no unknown cut, so one replica alone can keep one. If a block that only this cut retains is corrupt, no peer has a copy, and the replica reports the damage until the snapshot is deleted. The disk's current data is intact.

**Fix.** A damaged voter drops a cut that both other voters have passed and do not list, once it has searched both for the block. Neither can adopt that cut any more, so it never has a quorum, and nothing can read or adopt it. A copying replica already trusts one such reply. An intact replica keeps the cut for the operator.

**Rejected.** The leader cannot decide it: a node sends no report for a replica without cuts, so a late report looks the same.

**Test.** `TestCorruptVersionOfACutWithoutAQuorumDoesNotDegradeTheSegment`, which also keeps a cut that two voters have. It runs the store without a controller.
