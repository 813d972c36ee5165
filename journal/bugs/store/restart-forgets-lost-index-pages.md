# A restart made a node forget that it had lost index pages

**Found by** a tester of the engine (a model).

## How it showed

A node lost a file of index pages and was restarted during the repair. Its segments then counted as healthy, and the maintenance of a peer stalled their reads.

## Cause

The failure of a chunk's pages was only in memory, and the first start had created the file again. Pages that a read had found corrupt were forgotten in the same way.

## Fix

A start logs missing index pages as moves to the lost location before it extends the file. A chunk's record has a flag for damaged pages, which maintenance logs within a second of any failure. Each start loads the flagged chunks before it returns.

A file whose losses cannot be logged, or that cannot be extended, now stays short and is removed once it is empty. It used to be extended regardless, or to stop the start.

## Cost

One flag, in log format 6.

## Test

`TestReplayMatchesMemoryAfterDamage` in `internal/store/engine`: without the fix, 19 of 60 seeds forget a chunk. `TestNodeWithoutSpaceForAMissingFileStartsAndKeepsItsLosses` covers the full file system.
