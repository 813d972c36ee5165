# A node that lost a file of index pages filled up during its repair

**Found by** a tester of the engine (a model).

## How it showed

At 68% full, the repair stopped with every file taken, and the segments stayed degraded.

## Cause

The repair stores each chunk again. The old copies could not be freed, since no scan ended while any chunk was unreadable.

## Fix

A scan skips a chunk whose pages are logged as lost beyond their parity. No read can reach its data again. Pages that are only corrupt or unreadable still block it: only they name their files, and the error may pass.

## Cost

None.

## Test

`TestRepairOfALostIndexFileNeedsNoSecondCopyOfTheData` in `internal/store/engine`.
