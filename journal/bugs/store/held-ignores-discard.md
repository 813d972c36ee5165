# `HELD` did not count discarded blocks until the segment's next write

**Found by** a tester of disks (a model).

## How it showed

It showed 0 for a snapshot whose deletion freed 60 MiB.

## Cause

A replica measured its snapshots again only if its cuts or its live bytes had changed, and a discard above a cut changes neither.

## Fix

It also measures after its watermark has risen.

## Cost

One more measurement per handoff of a disk with snapshots, under the same pacing.

## Test

`TestDiscardedBlocksCountAsHeldByTheirSnapshot` in `internal/store/storetest`.
