# A replaced voter was forgotten while it was a connected learner

**Found by** a tester (a model) of the store. The replaced node with a block's only intact copy returned without links to its peers, became the learner of another move, and stopped again. A cold start then lost the block.

**Cause.** The set of former replicas omitted a connected learner, although no member searches a learner. The segment counted as complete, which cleared the record of its replaced voters. The [previous fix](interrupted-return-forgets-former-voter.md) covered only an absent learner.

**Fix.** Such a learner stays in the set, without an address, until it votes or its move is abandoned. A copy does not depend on the set, so the wait cannot delay the promotion. Only keeping the record would still have let a read or a recovery give up the block during the move.

**Test.** `TestReplacedVoterIsAwaitedWhileItIsAConnectedLearner`.
