# A guest that powered off on an old host was booted again

## How it showed

A tester (a model) of the upgrade ran `poweroff` in a guest with `--auto-restart` on an agent of 58714f6.

## Cause

That agent reports a power-off as it does a crash of the VMM, and the leader took it for a loss.

## Fix

Such an end restarts no VM, and its reason says that it may be a power-off. A reboot or confirmation of the host still does.

## Cost

A real crash of a VMM on such a host needs `vm start`. The VM shows as `lost` either way.

## Test

`TestEndOnAHostOfTheFirstReleaseRestartsNoVM` in `internal/controller/core`.
