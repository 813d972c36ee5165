# Two cordoned machines of one quorum were safe at once

## How it showed

A tester (a model) of the waves put two cordoned hosts in a wave. Both were shown as safe while they were queued.

## Cause

Neither was released, so neither counted for the other. A host that was only cordoned had the same gap against a later drain.

## Fix

Only a released machine with a store node or a controller is safe. Releasing on a cordon was rejected: one host that is cordoned for a week would block the waves of all its quorum peers.

## Cost

Such a machine needs `host drain`, even if it is empty.

## Test

`TestCordonedMachineOfAQuorumIsSafeOnlyOnceItIsReleased` in `internal/controller/core`.
