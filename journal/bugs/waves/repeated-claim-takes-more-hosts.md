# A repeated claim took further hosts

## How it showed

A review of the code (by a model) found that a delayed duplicate of a claim could take hosts for which no hook would run, and that a claim which was being retried at Ctrl-C could start hooks.

## Cause

The leader did not remember a claim's request id, and the runner repeated its request unchanged.

## Fix

A claim that has taken hosts is remembered, and its repetition returns only those. After an interruption the runner repeats it with a count of zero.

## Cost

One record per claim that takes hosts.

## Test

`TestRepeatedClaimTakesNoFurtherHost` in `internal/controller/core`. The interruption has no test.
