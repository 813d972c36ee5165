# A segment whose snapshots held more than its size was rebalanced without end

**Found by** a tester of replication (a model).

## How it showed

It moved 20 times in a minute.

## Cause

The controller capped a reported size at twice the segment's.

## Fix

The cap allows for the most snapshots that a disk can have.

## Cost

None.

## Test

`TestSegmentWhoseSnapshotsExceedItsSizeIsNotMovedBackAndForth` in `internal/controller/core/segments`.
