# A move onto a node that accepted no connection never ended

## How it showed

A tester (a model) of the store put a firewall in front of a new node and removed another. The move neither finished nor was abandoned, and one
failed voter then stalled the guest.

## Cause

The controller saw a failing move only in the learner's own report, and the learner counted every connected source as usable.

## Fix

A move also fails while one of the two remaining voters has no link to the learner, which is not promoted meanwhile. The learner no longer counts a source
whose transfers have been aborted three times without progress. A timeout on the copied bytes was rejected, since a learner may wait for the third voter.

## Cost

A promotion waits for both voters to connect to the learner.

## Test

`TestUnreachableLearnerIsAbandonedAndNeverPromoted` in `internal/controller/core`.
