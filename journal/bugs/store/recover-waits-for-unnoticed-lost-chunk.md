# `disk recover` does not return if its survivor notices lost index pages only during the copy

**Found by** a tester of the store's fixes (a model).

## How it showed

A stopped disk lost two replicas, and the third had damaged index pages that nothing had read. `disk recover --confirm` had no result after 60 s. A second `disk recover` named the unreadable chunks, and completed.

## Cause

A seed gives up only the chunks that it knows to be unreadable when it joins the generation. No member can copy a later one, and the command waits for their votes.

## Fix

A seed reports an unreadable chunk also while it copies, and forgets those that it gave up when it joined. The disk then has `is_recovery_blocked`, and the command fails and names the second recovery, whose plan lists the loss. On real processes that took 0.2 s, and the second recovery completed. The tester's script still fails, since it requires the first to succeed. The copy goes on if the pages become readable.

Dropping the pages unasked would lose data that the operator has not confirmed, perhaps for a transient error. Reading them for the plan would take 1 GiB per segment of 256 GiB, within a survey's 10 s.

## Test

`TestSeedReportsOnlyTheLostIndexPagesThatBlockItsGeneration` in `internal/store/storetest`, and `TestRecoveryIsBlockedByASeedThatFindsAnUnreadableChunkAfterThePlan` in `internal/controller/core/segments`.
