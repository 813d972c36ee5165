# A queued clone lost its reserved space, and failed

**Found by** a tester (a model) of the operator's tools. On slow store nodes, 14 clones that fit below 75% were accepted. Later ones overtook earlier ones, and up to two failed after two minutes for lack of space, while the nodes were 65% full. In another run, a clone that lacked space continued after a failover.

**Cause.** A clone gave up its reservation when it got a slot, and had to pass the check again. That check counted a running copy's data twice, as reserved and as live. A new leader made the check before any store node had reported, with a size of zero.

**Fix.** A clone that has waited with a reservation starts without another check. Each renewal of a copy or import reduces its reservation to what it has yet to add. A clone neither waits nor starts before each segment of its snapshot is reported.

**What failed.** Keeping the reservation at the end of the wait was not enough, because the copy's grant ends it.

**Cost.** If guests have used the reserved space meanwhile, the copy fails at the store nodes' limit of 80%, and no longer before it starts.

**Tests.** `TestQueuedCloneKeepsItsSpaceAndItsTurn`, `TestCopiedDataIsNoLongerReserved` and `TestCopyWaitsForTheSizeOfItsSnapshot`.
