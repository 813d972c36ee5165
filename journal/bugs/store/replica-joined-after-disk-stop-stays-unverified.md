# An owner with a stopped disk verifies no replica that joined after the stop

**Found by** a tester (a model) of the core.

**Symptom.** A guest under a grant above 1 stops its disk, and a replica is then replaced. If an old voter is down and the new one restarts, the segment has
no quorum although two intact voters run. No data is lost.

**Cause.** An idle owner sends only queries and stores no position from their replies, so it has none to present to the new member.

**Still open.** No fix was tried. A replica answers a query even while it is unverified, so a position stored from any such reply would let a rolled-back replica verify itself.

**Test.** `TestOwnerWithAStoppedDeviceVerifiesAReplicaThatJoinedAfterTheStop` is expected to fail.
