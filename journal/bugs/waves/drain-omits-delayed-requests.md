# `host drain` omitted the requests that its last migrations had delayed

**Found by** the model tester of the operator's tools. An attempt delayed 32 requests for 0.9 s, and the drain's summary read as if none had been.

**Cause.** An attempt's impact arrives 2 s after its pause, and the drain took a missing one for no delay.

**Fix.** The summary counts the attempts that have not reported. Waiting for them was rejected, since it would add 2 s to every drain, most of which take less.

**Test.** `TestDrainCountsTheAttemptsWhoseDelaysAreNotReported`.
