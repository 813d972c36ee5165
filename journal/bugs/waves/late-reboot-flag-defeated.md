# A reboot during a hook counted if the leader learned of it late

## How it showed

A tester (a model) of the waves let a host's agent connect only after its hook had ended. Its earlier reboot counted, and the hook's own lost a VM.

## Cause

The leader took the time at which it learned of a boot for that of the boot.

## Fix

The Hello has the kernel's uptime, which a gateway advances when it replays it. The leader stores the hook's end, and counts only a boot that began later. Without a usable uptime, a boot counts only if the host was still connected in the previous one when the hook ended.

## Cost

A host that is down at its hook's end and reports no uptime waits for `wave acknowledge`. That applies to earlier agents, and to machines with only a store node or a controller.

## Test

`TestOnlyABootThatBeginsAfterTheHookCounts` in `internal/controller/core`, and `TestReplayedHelloHasTheCurrentUptime` in `internal/controller/gateway`.
