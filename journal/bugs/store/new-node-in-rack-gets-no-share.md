# With three failure domains, a new node got half of its share

**Found by** a tester of the core (a model).

## How it showed

It stopped at 20 MiB beside nodes of its rack with 44 MiB.

## Cause

Only nodes above the cell's mean were sources, and only those of the target's rack can give it a replica.

## Fix

A node of the target's own failure domain is a source whatever the mean. No move leaves its source emptier than its target, as before.

## Cost

None.

## Test

`TestNewStoreGetsItsShareOfOneOfThreeFailureDomains` in `internal/controller/core/segments`.
