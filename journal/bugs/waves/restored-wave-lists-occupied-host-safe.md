# A restored wave listed an occupied host as safe

## How it showed

A tester (a model) of the handoff restored a backup from during a wave. `wave hosts` listed a host that ran a VM as safe until its agent reconnected.

## Cause

A disconnected host kept its stored phase.

## Fix

It is listed as safe only while `host list` would say so. A restore also halts every open wave, since the backup lacks its later releases and hooks.

## Cost

A restored wave needs `wave resume`.

## Test

`TestRestoredWaveListsNoOccupiedHostAsSafe` in `internal/controller/core`.
