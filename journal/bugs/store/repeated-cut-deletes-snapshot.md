# A repeated command to cut made replicas drop a ready snapshot

**Found by** the simulation with disk operations, at seed 32, after a model tester's [unrelated fix](../controller/new-disk-reports-no-quorum.md) had changed its schedule. It was not shown on real processes: by its code the controller sends that command once for each id, and the simulation's `fault.stale-command` repeats it.

**Cause.** The host took a second cut with the same id. Two voters got it and the third did not. A replica that catches up takes a cut that its source lacks for a deleted snapshot, and deletes by id, so both cuts go. The trace shows the two cuts and their disappearance; the step between is from the code.

**Fix.** A repetition of a session's latest id returns that cut, and any other id that the disk has is refused.

**Cost.** One pass over a disk's cuts for each snapshot.

**Test.** `TestRepeatedSnapshotIDGetsNoSecondCut`, and that seed.
