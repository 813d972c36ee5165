# The controller deleted the only intact copy of a block

## How it showed

It was a known limit, which a tester (a model) of the store reproduced: a write was intact only on a voter that stayed down for over 5 minutes.
The learner stored the block as lost, and the voter was told to drop its replica when it returned.

## Cause

The controller did not know of lost blocks, and nothing pulled from a former member. A recovery could also rewrite the block as lost under a new
version, which no intact copy matches.

## Fix

The controller names the former replicas to each member with damaged blocks, and drops none until that member has asked all of them for exactly those
versions. Until then the member marks its corrupt answers as inconclusive, and the host repeats the read. `store abandon` gives up an absent node.

That alone was not enough. In one of 12,000 seeds the simulation had a corrupt version that was on one voter only, and the learner's timeout stored it as lost,
which hid the intact data beneath it. So the timeout applies only if both sources have the version. Otherwise the learner waits for the third voter.

## Cost

Additive fields and one command. A read of such a block waits where it used to fail, and so does a cold start whose recovery must rewrite it.
`store remove` of the absent node waits too, and while its learner waits, the segment tolerates no further failure. In a segment whose members have changed, the read of a block that is lost for good fails only once
the controller has answered. A host of an earlier release ignores the mark.

## Test

`TestLostBlockIsRepairedFromAFormerVoter`, `TestLearnerDoesNotHideIntactDataUnderAVersionOfOneVoter` and `TestRecoveryWaitsForAFormerVoterInsteadOfRewritingABlockAsLost` in `internal/store/storetest`, and
`TestFormerReplicaIsDroppedOnlyAfterItWasSearched` in `internal/controller/core`.
