# A restart made a node forget its missing log files

## How it showed

A tester (a model) deleted half of a node's log files and restarted it during the repair. It then counted as complete with a tenth of the blocks repaired.

## Cause

The list of missing blocks was only in memory, and the first start had created the files again.

## Fix

A start logs each missing block as a move to the lost location, commits that, and only then extends the files. Lost versions are loaded at every start,
reported as damaged, and repaired at `--repair-rate` instead of the rate of the scrub.

## Cost

29 bytes of log per missing block. An earlier release ignores those records. A file that is found again after that start is of no use.

## Test

`TestBlocksOfAMissingFileAreListedAfterEveryStart` in `internal/store/engine`, with a crash after each operation of the start.
