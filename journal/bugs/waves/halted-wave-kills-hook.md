# The patch timeout killed a hook of a paused wave that had also halted

**Found by** a tester (a model) of the waves. An operator paused a wave during a long hook, a VM was lost elsewhere, and the hook was killed in the middle of its patch.

**Cause.** The halt replaced the paused state, and `wave pause` did nothing to a halted wave.

**Fix.** The wave's record keeps the pause beside the halt.

**Test.** `TestPauseOfAWaveCountsBeforeAndAfterItsHalt`.
