# `disk recover` does not return if its survivor notices lost index pages only during the copy

**Found by** a tester of the store's fixes (a model).

## How it showed

A stopped disk lost two replicas, and the third had damaged index pages that nothing had read. `disk recover --confirm` had no result after 60 s. A second `disk recover` named the unreadable chunks, and completed.

## Cause

A seed gives up only the chunks that it knows to be unreadable when it joins the generation. No member can copy a later one, and the command waits for their votes.

## Fix

The plan's survey makes each replica of a segment without a quorum read its index pages first, so the plan lists the loss, and the first recovery completes. The reads run beside the scrub, and are 1 GiB for a full segment of 256 GiB. A description waits 5 s for them at most, and they go on afterwards. What they find later changes the confirmation code.

Pages can still fail after the confirmation, and a node of 0.4.0 reads none. A seed therefore reports an unreadable chunk also while it copies. The disk then has `is_recovery_blocked`, and the command fails and names a second recovery, whose plan lists the loss. The copy goes on if the pages become readable. That was the whole first fix, and the tester's script, which requires the first recovery to succeed, rightly kept failing.

Dropping the pages unasked would lose data that the operator has not confirmed, perhaps for a transient error.

**Cost.** The plan and its confirmation each take up to 5 s longer.

## Test

`TestGenerationCompletesIfOnlyThePlanReadsTheLostIndexPagesOfItsSeed` and `TestSeedReportsOnlyTheLostIndexPagesThatBlockItsGeneration` in `internal/store/storetest`. `TestPlanMakesOnlyTheSurvivorsOfALostQuorumReadTheirIndex` and `TestRecoveryIsBlockedByASeedThatFindsAnUnreadableChunkAfterThePlan` in `internal/controller/core/segments`.
