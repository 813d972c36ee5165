# Slow third hosts kept a guest on a broken source

**Found by** a model that ran `TestVerdictsMatchReachabilityUnderRandomFaults` ten times on two busy cores. Once, a move from a source with a wrong MTU was refused as suspect.

**Cause.** If two hosts do not reach each other, each probes third hosts to show whose fault it is. Those probes ended after 5 s. A build that logged them showed stalls of that length on the busy machine. The failed run itself had no such log, but a delay of 6 s gives the same refusal.

**Fix.** Like a check of the segment, they continue until one peer has exchanged probes, here for up to 20 s.

**Cost.** If the direct path is faulty and every third peer is silent, the verdict takes 20 s instead of 5.

**Test.** `TestGuestLeavesABrokenSourceAlthoughTheThirdHostIsSlow`.
