# After `disk recover`, a segment without a survivor read as zeros

**Found by** a model that followed the testers' leads.

## How it showed

The guest read a block that it had written, and got zeros with a success status.

## Cause

The new generation began empty.

## Fix

Each member stores a zero range over the segment with `vdisk.LostVersion`, which is below every write. Repair, rebuilds and snapshots carry it like any zero range, and any write or discard replaces it. A host fails a read whose highest version is that one, as soon as a quorum has answered. If no seed had finished its copy, which a flag in their replies shows, each member does the same beneath the merged data. Exports list whole ranges.

## Cost

40 bytes of index per 512 MiB. Blocks that were never written fail too, since nothing tells them apart. A host of 0.4.0 still returns zeros.

## Test

`TestGenerationWithoutASeedFailsReadsUntilTheirBlocksAreOverwritten` and `TestGenerationFailsReadsOfTheBlocksThatItsIncompleteSeedLacks` in `internal/store/storetest`, and `TestSegmentWithoutASurvivorDoesNotBlockTheOthers` in `test/operations`. The first and the last used to assert the zeros.

## What failed

Lost blocks, as the find proposed, take an entry each: 64 million for a segment of 256 GiB. The first attempt stored the range while the replica still had its tombstone, and leaving that deleted the range.
