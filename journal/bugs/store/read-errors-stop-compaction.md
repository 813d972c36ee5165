# A few seconds of read errors excluded files from compaction until a restart

**Found by** a tester of the engine (a model).

## How it showed

After 5 s of `EIO`, a node filled its file system at 45% used.

## Cause

Each victim that failed was marked, and only the release of one of its pages cleared the mark.

## Fix

The mark expires after one successful probe of the disk, which runs each second, and after twice as many each time, up to 1,024. The engine has no other clock.

## Cost

A file with a bad sector is read again every 17 minutes.

## Test

`TestCompactionResumesAfterReadErrors` in `internal/store/engine`.
