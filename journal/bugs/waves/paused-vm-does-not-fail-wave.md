# A wave exited with 0 although its proof had left a VM paused

**Found by** the model tester of waves. The patched host crashed between the source's release and its Commit.

**Cause.** The final proof gave up at the stall timeout, and nothing else looked at an open attempt.

**Fix.** An unresolvable attempt halts its wave, and makes a patched destination a suspect. An attempt that is open at the end is a problem.

**Test.** `TestUnresolvableFinalProofHaltsAndFailsItsWave`.
