# A corrupt replay on one voter was never repaired

## How it showed

The simulation found it, and a tester (a model) reproduced it with three migrations. With one other node down, the read of that block waited.

## Cause

The replay has a higher version than the original and was on one voter only. Repair accepted no older version, and the block did not count in the health.

## Fix

The block degrades its segment. Once both peers have settled past its version without having it, the voter takes the data of the original, if that has
the same checksum. The checksum alone would not do: blocks that end in their own CRC32C all share one.

## Cost

Up to two more catch-ups before the repair.

## Test

`TestCorruptReplayThatOnlyOneVoterHasIsRepaired` in `internal/store/storetest`.
