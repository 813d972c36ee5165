# An import over a disk with a snapshot filled the store

**Found by** a tester of disks (a model).

## How it showed

The nodes went from 52% to 90%, an unrelated VM stalled, and the disk was left incomplete.

## Cause

The check took the disk's data for freed, although the snapshot kept it.

## Fix

Nothing counts as freed in a segment that has a snapshot. [The nodes' limit](clone-of-trimmed-disk-fills-store.md) covers a wrong estimate.

## Cost

The data since the last snapshot does not count as freed either.

## Test

`TestImportOverASnapshotNeedsSpaceForAllOfItsData` in `internal/controller/core/segments`.
