# A disk with a queue depth of 1 crashed its agent

**Found by** the regression script of [another fault](../store/discarded-copy-drops-positions.md). That script is known to stop in its setup, so its new, earlier failure was overlooked once. Compare the message of an expected failure, not only its exit code. No release had this fault.

**Cause.** The log is padded to cache lines, so one for a ring of 1 fits a ring of 2. The intake times were sized for the former and indexed for the latter.

**Fix.** Both use `inflight.GetFittingRingSize`. Test: `TestIntakeTimesFitTheLogOfEveryQueueSize`.
