# A discarded copy dropped its store positions

**Found by** a tester (a model) of handoffs.

**Symptom.** After `vm stop --force` of an unresolvable handoff and a rollback of one node, `disk export` returned 0 with old data in 153 of 165 blocks.

**Cause.** The source threw away the store states of its released copy, and the controller took states only from a copy that had ended while running.

**Fix.** The source reports the states of a released copy unless the handoff completed, and the controller merges them. They are
not exact, since the destination may have run. The export therefore also [waits](short-rollback-loses-write.md) for the absent node if the report is lost.

**Cost.** One more report, and one more write per disk, for such a handoff.

**Tests.** `TestPositionsOfADiscardedCopyAreKept`, `TestInexactPositionsStillRevealARollback`. The simulation's quick seeds must see such a report.

**The tester's script no longer reaches its fault unchanged.** Its setup restarts one store node without a controller while a second is down, and then waits for writes. Since e5a5bb6 a restarted replica answers no host until the controller or both peers have checked its boot, so those writes wait, correctly: the host logs `restarted, and must first be checked by a controller or by both peers`. A copy of the script reaches the fault again. It freezes the running node for its snapshot, cuts only that node's link to the controller, and keeps a fourth node as the controller's witness. On 1396873, 163 of 231 blocks are then stale, and now none of 224.
