# An unknown snapshot keeps its disk degraded

**Found by** [the simulation of disk operations](../controller/disk-operations-raced-with-restores.md), which deletes such a snapshot as an operator would.

**Cause.** A restored controller deletes no unknown cut, so one replica alone can keep one. If a block that only this cut retains is corrupt, no peer has a copy, and the replica reports the damage until the snapshot is deleted. The disk's current data is intact.

**Not fixed.** A replica could drop a cut that its peers lack, but a wrong reply would then lose a snapshot.

**Test.** `TestCorruptVersionOfACutWithoutAQuorumDoesNotDegradeTheSegment` is expected to fail, as `unknown-snapshot-keeps-disk-degraded`. It runs the store without a controller, and deletes the cut on two replicas to reach that state.
