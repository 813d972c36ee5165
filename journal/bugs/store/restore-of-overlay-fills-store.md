# `disk restore` ignored the size of the overlays

**Found by** a tester of disks (a model).

## How it showed

A restore filled the nodes to 90%, and an unrelated VM stalled.

## Cause

Only the chain's first file was passed to the check of space.

## Fix

The estimate adds the overlays' file sizes. If that is refused, the command counts each block of the chain once. [The nodes' limit](clone-of-trimmed-disk-fills-store.md) covers a wrong estimate.

## Cost

The exact count reads the overlays once more.

## Test

`TestSpaceOfARestoreCountsEachBlockOfItsChainOnce` in `internal/store/image`.
