# A node that returned empty at a new address was replaced as unreachable

**Found by** a tester of replication (a model).

## How it showed

Its rebuild was discarded after `--store-dead-after`.

## Cause

The peers could not reach the lost incarnation's old address, and that counted against the node.

## Fix

Only a member with the node's current incarnation counts as isolated.

## Cost

None.

## Test

`TestLostIncarnationAtAnOldAddressDoesNotMakeItsStoreUnreachable` in `internal/controller/core/segments`.
