# A crash during a hook counted as its reboot

## How it showed

A tester (a model) of the waves crashed a host during its hook. The host returned to service, and the reboot that the hook had ordered lost a VM.

## Cause

The safe rule needed `--hook-reboots-late`.

## Fix

It is the default, also for a hook whose runner has died. A hook that waits for its reboot says so with `--hook-awaits-reboot`. A crash and an ordered reboot look the same to the leader, so no default can serve both kinds of hook.

## Cost

A hook that waits for its reboot needs the new flag. Without it, each host waits for `wave acknowledge`.

## Test

`TestRebootDuringAHookDoesNotCountByDefault` in `test/waves`, and `TestAbandonedHookMayHaveOrderedAReboot` in `internal/controller/core`.
