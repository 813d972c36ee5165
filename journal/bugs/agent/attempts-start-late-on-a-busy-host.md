# A busy host starts a few attempts one by one

**Found by** a developer (a model) of the load slots: `noisy-neighbour.yaml` took 8.2 to 9.0 s, against 5.3 to 6.3 on 49cfade5. No release has the bug.

**Cause.** Each attempt waited for idle CPU time since the previous one, or for 250 ms, however long the host had started none before.

**Fix.** A host saves up to four turns, and the wave takes 5.5 to 6.7 s. [The decision](../../decisions/handoff-cpu-time.md#a-host-saves-four-turns) has every design's figures and the cost.

**Test.** `TestIntervalWithoutAttemptsSavesABoundedNumberOfTurns`.
