# A restart during the rebuild after a seal gap destroyed the only intact copy

## How it showed

It was a known limit, which a tester (a model) of the store reproduced with 540 device resets, one corrupt page and a clean restart.

## Cause

A replica voids the unsettled writes whose seals were truncated, and kept up to 32 MiB of them for its rebuild, only in memory.

## Fix

It first writes them to the engine under a separate key, and deletes that when the copy ends or the replica is dropped. Merging seals was rejected,
because one write per reset prevents it.

## Cost

Those blocks are written once more. A replica that cannot read one of them, or has no space for it, applies no newer seal until it can.

## Test

`TestRestartAfterASealGapKeepsTheOnlyIntactCopy` in `internal/store/storetest`.
