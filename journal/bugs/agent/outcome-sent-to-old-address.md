# A source's new address kept its destination unsafe

## How it showed

A tester (a model) of the handoff restarted a source at another address before it had acknowledged an outcome. The destination could never be drained.

## Cause

The destination repeats the outcome to the old address, and only a confirm-down ended the wait.

## Fix

For a host that has changed its address, the leader uses that host's own report: it needs no outcome if it is connected and is handing off no copy of the VM.

## Cost

One field. The destination still repeats the outcome until it reboots.

## Test

`TestDestinationIsSafeOnceItsSourceHasReturnedAtAnotherAddress` in `internal/controller/core`.
