# A rebuild ended as healthy without most of its data

## How it showed

A tester (a model) of the store corrupted 700 MiB on one voter, wiped a second, and stopped the third for 20 s. The rebuild ended with 270 MiB and no
degraded segment. After the next wipe 440 MiB were lost.

## Cause

A lost version has the digest of an intact one, so repair knew it only from a list in memory, capped at 65,536. No report counted it.

## Fix

That list has no cap, and a start loads the lost versions into it from the engine. Each replica reports its damaged blocks, which degrade the segment.
They block the maintenance of a peer only until both peers have answered that they lack them too, or one lost block would block it for good.

## Cost

A start visits each index entry once more. A damaged block takes about 60 bytes of memory, and is pulled again every 5 s, at most at 4 MiB/s per peer
while its segment is idle. A segment with a block that is lost for good stays degraded until that block is overwritten.

## Test

`TestRebuildCopiesAnyNumberOfBlocksThatOneSourceHasCorrupt` in `internal/store/storetest`, and `TestMaintenanceIsRefusedWhileAPeerNeedsARepair` in `internal/controller/core`.
