# A drain waited for a machine that could never be safe

## How it showed

A tester (a model) of the waves drained a machine with two of three controllers, or two replicas of a segment. The command never ended.

## Cause

The machine's own nodes were taken for a passing outage.

## Fix

That layout is checked first, is named in the reason, and fails the command.

## Cost

None.

## Test

`TestDrainOfAMachineWithMostOfAQuorumNeedsAnOperator` in `internal/controller/core`.
