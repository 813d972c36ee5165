# A wave passed a broken network if the other hosts were slow

**Found by** failures of the tests of networks on an overloaded machine, and listed as a known issue.

**Cause.** A check gave up on a peer after 5 s without a greeting. The network was then `unverified` for a minute, and a patch could not make that worse. A peer that answered but could send no probe also counted as an answer.

**Fix.** A check waits up to 30 s while no peer has exchanged probes, and one without an answer is repeated after 10 s. A host that was `verified` passes only after an exchange.

**Cost.** If all four peers freeze, a verdict is up to 20 s older. A verified host fails its check if every peer has lost its own uplink during the patch.

**Test.** `TestSlowPeersStillShowABrokenNetwork`, `TestHealthCheckWithOnlyDisconnectedPeersIsNoPass` and `TestVerdictsMatchReachabilityUnderRandomFaults`.
