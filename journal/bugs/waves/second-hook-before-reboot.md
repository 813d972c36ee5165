# A second hook started before the first hook's reboot

## How it showed

A tester (a model) of the waves aborted or retried a wave after a hook had ordered a late reboot. A second hook ran, the first reboot counted for it, and the second lost a VM.

## Cause

Only an open hook prevented another release.

## Fix

The end of a patch records that it may have ordered a reboot. No wave releases the host again until it has rebooted, or `wave acknowledge HOST --failed` states that none is ordered. That includes a failed hook: `ssh HOST reboot` often exits with 255.

## Cost

The retry of a failed hook waits for that command or a reboot, unless the wave ran with `--hook-awaits-reboot`.

## Test

`TestNoSecondHookStartsWhileARebootMayCome` in `internal/controller/core`.
