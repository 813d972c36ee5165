# A partly broken source blamed a healthy destination

**Found by** the seeded test of verdicts. Two hosts were in a wrong VLAN, where only small frames crossed. A move from one of them failed with the verdict `broken` for a verified host, which a wave counts against that host.

**Cause.** Any better path of the source proved the destination broken, even if the destination's own was better still.

**Fix.** That verdict is `suspect`, which counts against the link. Allowing the move was rejected: nothing tells which side of the cut has the guest's clients.

**Cost.** None.

**Test.** `TestPartlyBrokenSourceDoesNotBlameADestinationBeyondACut`, and seed 133 of `TestVerdictsMatchReachabilityUnderRandomFaults` with `-steps 6`.
