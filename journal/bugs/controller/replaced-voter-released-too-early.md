# A wave released a replaced voter before any node had its successor

**Found by** the simulation, on seed 6833 of its first 7,500 with rebalancing.

**Cause.** Once the leader has recorded a promotion, the old voter is no member, so nothing held back its machine's reboot. If the new configuration was still on its way, the hosts used the joint one. A wave that had already released a second voter then left that without a quorum, and requests waited for a reboot or for the leader.

**Fix.** A replaced voter may stop only once two running voters have reported the version that replaces it.

**Test.** `TestReplacedVoterMayNotStopBeforeAQuorumHasItsSuccessor`.
