# A guest lost its panic device on a host of 58714f6

## How it showed

A tester (a model) of the upgrade moved a guest to an old agent and back. Its later kernel panic went unnoticed.

## Cause

That agent ignores the description of the machine, and the source did not check for that.

## Fix

The source refuses such a destination before the pause, unless 58714f6 has booted the guest.

## Cost

A guest that an upgraded host has booted moves only to upgraded hosts.

## Test

`TestGuestWithAPanicDeviceIsRefusedByTheReleaseBeforeItsPause` in `test/qemu`.
