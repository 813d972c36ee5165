# `disk recover` does not return if its survivor notices lost index pages only during the copy

**Found by** a tester of the store's fixes (a model). **Open**, for lack of time.

## How it showed

A stopped disk lost two replicas, and the third had damaged index pages that nothing had read. `disk recover --confirm` had no result after 60 s. A second `disk recover` named the unreadable chunks, and completed.

## Cause

A seed gives up only the chunks that it knows to be unreadable when it joins the generation. No member can copy a later one, and the command waits for their votes.

## Possible fix

The seed could read its index pages for the plan, or the command could end and name the second recovery. Dropping the pages unasked would lose data that the operator has not confirmed.

## Test

`TestGenerationCompletesIfItsSeedNoticesLostIndexPagesLate` in `internal/store/storetest` is expected to fail.
