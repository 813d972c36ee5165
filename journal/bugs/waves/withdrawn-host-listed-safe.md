# A disconnected host was listed as safe

## How it showed

A tester (a model) of the waves froze the leader while a host's safety was withdrawn. `wave hosts` listed the host, and its power-off stalled a VM.

## Cause

The list checked only connected hosts, and the wave's count checked none.

## Fix

Both use the answer of `host list`.

## Cost

A safe host shows as `draining` while it reboots.

## Test

`TestDisconnectedHostOfAWaveIsNotSafe` in `internal/controller/core`.
