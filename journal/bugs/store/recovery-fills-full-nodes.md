# A recovery filled full nodes and never ended

**Found by** a tester (a model) of the store. Two full nodes had refused 120 MiB of writes that the third accepted. An export that collected from the third filled the other two to 100%, failed, and stopped another VM's overwrites.

**Cause.** A recovery rewrote the unsettled writes of the first two members to answer, and no limit applied to it. Its rewrites stay unsettled until the seal, so nothing freed them.

**Fix.** The reply to a collect tells how many blocks the node can add. The host uses the first quorum whose unsettled writes fit on a quorum, and collects again while there is none. That is as safe as before, because the replies that it leaves out might have been late. Nodes refuse a recovery's new blocks above 96%, except 256 per segment, so that a node which is full for another reason still recovers a disk.

Changing the quorum after the first refusal was rejected: the rewrites made so far have the new epoch, and its seal does not void them. The cost is that a recovery waits for space or for the third member, where it used to take the space of overwrites. A recovery that is interrupted still leaves its rewrites until a later one seals.

**Test.** `TestRecoveryOnFullNodesWaitsForQuorumWithoutTheRefusedWrites` and `TestRecoveryWithoutThirdNodeContinuesOnceFullNodeHasSpace` in `internal/store/storetest`, and `TestRecoveryAddsBlocksUpToItsLimitAndAllowance` in `internal/store/engine`.
