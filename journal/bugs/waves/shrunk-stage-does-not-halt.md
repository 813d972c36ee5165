# A stage that had shrunk did not halt its wave

**Found by** a model tester of the fixes to waves, by reading. An operator drained queued hosts of a stage, and three of its remaining four then failed without a halt.

**Cause.** The wave halted when the failures were exactly half, so that a resumed one would not halt again.

**Fix.** It halts at half or more, unless half had failed before the last resume.

**Cost.** None.

**Test.** `TestStageThatHasShrunkStillHaltsItsWave`.
