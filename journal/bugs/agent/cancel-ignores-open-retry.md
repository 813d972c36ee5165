# Cancelling a failed attempt ignored its retry

## How it showed

A review of the code (by a model) found that the call succeeded at once, although the open retry could have released the VM.

## Cause

It returned the attempt that it named.

## Fix

It waits for the open retry and returns that.

## Cost

None.

## Test

`TestCancellationOfAFailedAttemptReportsItsOpenRetry` in `internal/controller/core`.
