# A start that found a lost commit and resumed a checkpoint let the next start reuse a live file

**Found by** a model that followed the testers' leads.

## How it showed

After a kill during a checkpoint, two damaged pages and a later restart, a healthy replica had up to 4,256 corrupt blocks.

## Cause

As in [short-file-frees-live-file](short-file-frees-live-file.md). A new checkpoint would have saved the recomputed bits, but the resumed one began with the old ones.

## Fix

The same: the start logs the differences, which follow the checkpoint's start record.

## Cost

None beyond that entry's.

## Test

`TestReplayMatchesMemoryAfterDamage` in `internal/store/engine`, which prefers to damage the log during a checkpoint.
