# A panicked guest was paused in every attempt to an old host

## How it showed

A tester (a model) of the upgrade drained a host with a panicked guest towards agents of 58714f6. Each attempt paused it and rolled back, and the drain named only the panic.

## Cause

Those agents refuse the chunk that carries a panic. The guest's condition replaced the attempt's failure in the VM's reason.

## Fix

A guest with a panic device is refused for such an agent before its pause. The reason has both the crash and the attempt's failure.

After one such refusal, placement skips every old host for that VM. Before, the retries went to the emptiest old hosts, even if an upgraded one had room.

## Cost

The drain waits until a destination is upgraded, as it does whenever no host can take a VM. The original script requires that it ends, and so still fails. The move itself needs a guest without the device. Booting guests that way until the last host is upgraded was rejected, since their panics would go unnoticed for as long as they run.

## Test

`TestGuestWithAPanicDeviceIsRefusedByTheReleaseBeforeItsPause` in `test/qemu`, and `TestCrashOfAGuestDoesNotHideWhyItCannotMove` and `TestVMThatTheFirstReleaseRefusesMovesToAnUpgradedHost` in `internal/controller/core`. `TestUpgradedHostIsDrainedToAHostOfTheRelease` in `test/qemu` shows the wait, and is expected to fail.
