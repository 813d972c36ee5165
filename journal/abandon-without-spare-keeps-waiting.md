# Without a spare node, `store abandon` does not end the wait for a damaged block

**Found by** a tester (a model) of the core. Of three store nodes, one had missed a write, one had it corrupt, and one was dead and abandoned. The read still waited. If the write was unsettled at a power loss, the disk's recovery waited too. No data is lost.

**Cause.** A read fails only once every member has answered, and a host does not learn of an abandonment. It takes effect when another node has replaced the member.

**Open.** No fix was tried: it needs a new message to hosts that lets a recovery declare a block lost. With a fourth store node, the wait ends.

**Test.** `TestAbandoningAVoterWithoutASpareNodeFailsTheReadOfADamagedBlock` is expected to fail.
