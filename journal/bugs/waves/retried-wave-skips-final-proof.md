# A retried wave exited with 1 and tried no proof

**Found by** the model tester of the fixes to waves. 0.4.0 does not have it. The only host of a wave failed, and `wave resume --retry-failed` came more than `--stall-timeout` later. The patch succeeded, but the wave said that its VM had not returned in time.

**Cause.** The timeout of the final proof began at the wave's first end. It also ran during a proof, so with a long health period no second VM could replace one that had left.

**Fix.** It begins again when the wave gets a host, and when a proof is interrupted.

**Cost.** None.

**Tests.** `TestWaveThatIsRetriedAfterItsStallTimeoutGetsItsProof`, `TestFinalProofThatOutlastsTheStallTimeoutCanBeRepeated`.
