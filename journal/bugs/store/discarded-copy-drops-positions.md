# A discarded copy dropped its store positions

**Found by** a tester (a model) of handoffs.

**Symptom.** After `vm stop --force` of an unresolvable handoff and a rollback of one node, `disk export` returned 0 with old data in 153 of 165 blocks.

**Cause.** The source threw away the store states of its released copy, and the controller took states only from a copy that had ended while running.

**Fix.** The source reports the states of a released copy unless the handoff completed, and the controller merges them. They are
not exact, since the destination may have run. The export therefore also [waits](short-rollback-loses-write.md) for the absent node if the report is lost.

**Cost.** One more report, and one more write per disk, for such a handoff.

**Tests.** `TestPositionsOfADiscardedCopyAreKept`, `TestInexactPositionsStillRevealARollback`. The simulation's quick seeds must see such a report.
