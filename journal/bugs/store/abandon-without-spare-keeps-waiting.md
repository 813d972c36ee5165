# Without a spare node, `store abandon` did not end the wait for a damaged block

**Found by** a tester (a model) of the core. Of three store nodes, one had missed a write, one had it corrupt, and one was dead and abandoned. The read still waited. If the write was unsettled at a power loss, the disk's recovery waited too. No data is lost.

**Cause.** A read failed only once every member had answered, and a host did not learn of an abandonment. That took effect when another node had replaced the member, so even with a spare node only after `--store-dead-after`.

**Fix.** The controller repeats the abandonment to the voters with damaged blocks, which name it in their replies. A read without an intact copy on two voters keeps asking one of them, and fails if
the third is named and has no link. A voter forgets the abandonment after 3 s, so it does not outlast the node's return. No format has changed. Cost: such a read is repeated every 50 ms, and it still waits while no controller leads.

**Tests.** `TestAbandoningAVoterWithoutASpareNodeFailsTheReadOfADamagedBlock`, `TestRecoveryLosesOnlyTheBlockThatAnAbandonedVoterHasIntact` and `TestAbandonedVoterIsAnnouncedToADamagedOneUntilItReturns`.
`TestReadOfADamagedBlockWaitsForAVoterThatIsNotAbandoned` checks that nothing else is given up.
