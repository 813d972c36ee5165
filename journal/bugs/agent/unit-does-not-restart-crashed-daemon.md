# The units restarted no daemon that had crashed

## How it showed

A tester (a model) of the package rolled a controller's directory back, and aborted an agent and a store node. All three stayed down.

## Cause

The units do not restart exit code 2, for invalid settings. The Go runtime uses the same code for a crash.

## Fix

The units set `GOTRACEBACK=crash`, so a crash ends by `SIGABRT`.

## Cost

`LimitCORE=0`, since a core has keys and guest memory. It also applies to the VMMs.

## Test

`TestSystemdUnits` in `test/operations` aborts the agent.
