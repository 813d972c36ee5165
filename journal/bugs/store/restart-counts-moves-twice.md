# After a restart, compaction took some dead files for full ones

**Found by** a tester of the engine (a model).

## How it showed

An empty node kept 112 to 184 MiB of files until its next restart.

## Cause

The start counted each moved block in its file, and the first scan counted it again.

## Fix

The scan skips moved blocks. Open or compaction has always counted them.

## Cost

None.

## Test

`TestReplayMatchesMemoryAfterDamage` in `internal/store/engine` ends with a deletion, after which no file may have a live page.
