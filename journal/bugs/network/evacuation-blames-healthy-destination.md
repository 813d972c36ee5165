# The evacuation of a host without its uplink blamed the destination

**Found by** a model tester of networks. The wave halted, and left a second VM disconnected.

**Cause.** The source could not hear the announcement, so it kept forwarding a local sender's frames, which counted as misrouting.

**Fix.** The source's checks tell the destination that it is faulty, and the destination then draws no such verdict.

**Cost.** None.

**Test.** `TestLocalSenderOnABrokenSourceDoesNotBlameTheDestination`.
