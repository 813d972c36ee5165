# A wave waited for good for the proof of a removed host

**Found by** the model tester of waves. The host was removed within 30 s of its crash.

**Cause.** The search for crashed hosts left out removed ones, and the proof relied on that search for its timeout.

**Fix.** A done host that is removed without a cordon fails.

**Test.** `TestRemovedUnprovenHostFails`.
