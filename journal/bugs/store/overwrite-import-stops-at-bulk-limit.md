# An accepted `disk import --overwrite` overwrote a part of the disk and then failed at 80%

**Found by** a tester of the store's fixes (a model). Release 0.4.0 completed the import.

## How it showed

The nodes were 73% full, and the image had as much data as the disk, at lower offsets. The import failed after 30 s, and left the disk incomplete.

## Cause

The controller counts the disk's data as freed, but the import wrote in the order of offsets, so it added blocks before it freed any. [The nodes' limit](clone-of-trimmed-disk-fills-store.md) refused them. Above 80%, one new block sufficed.

## Fix

An import over an existing disk writes and settles all zeros first. Above 80%, a node lets a grant refill a segment without snapshots to an eighth more than it found there, which is what the controller admits without a check.

## Cost

Such an import reads its image twice. The allowance is per segment and in memory, so above 80% an import can still fail if its data moves to another segment, or if two nodes restart.

## Test

`TestImportFreesTheOldDataBeforeItAddsBlocks` in `test/storage`, and `TestBulkWritesReplaceTheDataOfASegmentAboveTheirLimit` in `internal/store/engine`.

## Rejected

Discarding the whole disk first needs one pass, but an interrupted import would then have given up space that its retry may not get back.
