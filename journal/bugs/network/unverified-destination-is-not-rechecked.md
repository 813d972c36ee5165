# A guest moved to a `broken` host if the network had been `unverified`

**Found by** a model tester of networks. The uplink had lost its carrier during the pre-copy.

**Cause.** Only verified NICs were checked again.

**Fix.** Every NIC is, and the others skip only the probes.

**Cost.** One connection per NIC every 250 ms of a pre-copy.

**Test.** `TestUnverifiedNetworkThatBreaksDuringPrecopyEndsTheAttempt`.
