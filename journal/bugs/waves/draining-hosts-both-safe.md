# Two draining machines of one quorum were safe at once

## How it showed

A tester (a model) of the waves polled `host list` in a rolling reboot. One answer had two machines of a quorum, and powering them off stalled a VM.

## Cause

The answer tested whether a host could be released, up to 500 ms before one was.

## Fix

One function gives every answer. For a host of a drain or a wave, or on a shared machine, it requires a stored release of the current boot. A patched host that its wave is about to uncordon is not safe either. The random test found that the next boot of a safe host was called safe without a release; that boot is now released too.

## Cost

An answer can come up to 500 ms later.

## Test

`TestRollingRebootNeverHasTwoSafeMachinesOfAQuorum`, `TestPatchedHostIsNotSafeDuringItsHealthCheck` and `TestSafetyUnderRandomOperations` in `internal/controller/core`.
