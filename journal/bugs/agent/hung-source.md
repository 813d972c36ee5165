# A frozen VMM outlasted the stall timeout

## How it showed

The audit froze a VMM in a wave with `--stall-timeout 5s`. Its host failed only after five attempts of 10 s.

## Cause

Each attempt counted as progress.

## Fix

The wave gives up on a VM once its source has failed every attempt without sending memory for the stall timeout.

## Cost

One field.

## Test

`TestStallTimeoutFailsAHostWithAFrozenVMM` in `test/waves`.
