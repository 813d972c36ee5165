# A snapshot made a node with a damaged log delete the last intact copy of a block

**Found by** a tester of the core (a model).

## How it showed

A block was corrupt on two nodes, and the third lost its superblock. With a snapshot, the block was lost. Without one, it was repaired.

## Cause

A lost commit drops the cuts. The learner was then past a cut that it lacked, and deleted its replica before it had copied anything.

## Fix

The engine moves the segment to a retired key instead, with one record. The copy and the search of former replicas look there for a version that their sources have corrupt. Each copied extent frees its predecessor, so the node needs no space for both. The emptied replica also no longer calls itself complete.

## Cost

Record kind 19 in log format 6. A `disk recover` during such a copy [takes the blocks back](recover-deletes-retired-blocks.md).

## Test

`TestLearnerThatStartsAgainForACutKeepsTheLastIntactCopy` in `internal/store/storetest`. The engine's `TestWithCuts` retires segments among its crashes.

## What failed

Checking both sources before the deletion would have tripled the copy.
