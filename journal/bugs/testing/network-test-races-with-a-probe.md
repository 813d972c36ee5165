# The random network test failed under the race detector

**Found by** CI, in `TestVerdictsMatchReachabilityUnderRandomFaults`. It repeated in 7 of about 45 runs of seed 2, with 14 runs at once.

**Cause.** The test gave a host a new instance directory, and the host's agent read it when the next probe connection arrived. The transport makes raw system calls, so the race detector does not see that a write precedes its peer's read, as it does for `net.Conn`. The runs that passed had an unrelated lock between the two accesses.

**Fix.** The directory is an atomic pointer. A test that changes what a connection's handler reads needs its own synchronization.

**Test.** The same one.
