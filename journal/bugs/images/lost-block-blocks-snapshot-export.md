# One lost block made the export of a snapshot save nothing

**Found by** a tester of disks (a model).

## How it showed

The command failed at that block and left no file.

## Cause

Only the export of a disk bisected a failed read.

## Fix

Both share that code. The export of a snapshot lists the ranges, writes zeros and fails. It writes no manifest, so nothing restores it or builds on it, and it replaces no file. A clone still fails.

## Cost

None.

## Test

`TestSegmentWithoutASurvivorDoesNotBlockTheOthers` in `test/operations`.
