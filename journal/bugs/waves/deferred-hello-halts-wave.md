# A deferred Hello counted as an absent node

## How it showed

A fleet benchmark with a saturated leader halted a wave for a healthy host, and declared store nodes dead.

## Cause

A gateway defers Hellos while the leader is busy, and the leader could not tell that from an absence.

## Fix

The gateway reports that it defers Hellos. Until 5 s after the last such report, no absence halts a wave or replaces a store node. No host is released meanwhile if a patched one is absent.

## Cost

Real failures are acted on later while the leader is saturated.

## Test

`TestPatchedHostHaltsNoWaveWhileHellosAreDeferred` and `TestStoreIsNotReplacedWhileHellosAreDeferred` in `internal/controller/core`.
