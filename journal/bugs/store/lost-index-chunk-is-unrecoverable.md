# `disk recover` found nothing to recover for a chunk that waited for it

**Found by** a tester of the engine (a model).

## How it showed

With one node wiped and index pages lost on a second, reads waited, and the command exited with 0.

## Cause

No report named an unreadable chunk, so the segment seemed to have a quorum. A seed could not have served its copy either.

## Fix

Replicas report unreadable chunks. The plan includes a segment that has fewer than two voters without one, and `disk list` names the remedy. A seed discards the pages that it knows to be unreadable, and marks their blocks as [lost](k16-lost-segment-reads-zeros.md) beneath whatever the other seeds have.

## Cost

The plan is also offered while two nodes are repairing different chunks, which would end by itself. Damage that is first found during the seeding can need a second recovery.

## Test

`TestGenerationReplacesTheUnreadableChunksOfItsSeeds` in `internal/store/storetest`, and `TestSegmentWithAnUnreadableChunkAndOneIntactVoterCanBeRecovered` in `internal/controller/core/segments`.

## What failed

Accepting one voter's copy despite stale entries was rejected: that voter may have missed a write.
