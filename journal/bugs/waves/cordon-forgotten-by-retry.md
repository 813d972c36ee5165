# A retry ended an operator's cordon

## How it showed

A tester (a model) of the waves drained a failed host and retried its wave. The wave uncordoned the host and moved a VM there, which the operator's power-off lost.

## Cause

The wave kept its own copy of the cordon, which only a host that was still in the wave could update.

## Fix

The host's record says that an operator has cordoned or drained it. Only `host uncordon` clears that, and no wave uncordons such a host.

## Cost

One field. A host that failed before the upgrade is [assumed to have such a cordon](../agent/upgrade-forgets-failed-host-guards.md).

## Test

`TestOperatorCordonOfAFailedHostOutlastsItsWave` and `TestSafetyUnderRandomOperations` in `internal/controller/core`. The original script reboots each host during its hook, which now needs `--hook-awaits-reboot`; it passes with that flag.
