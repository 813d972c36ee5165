# Moves that waited for an absent host stopped the rebuilds of other disks

**Found by** a tester of replication (a model).

## How it showed

Detached disks stayed at two replicas beside a spare node.

## Cause

Every open move counted against `--max-rebuilds`.

## Fix

A move that waits for an owner, a verification or a voter does not count. It keeps its reserved space.

## Cost

When the host returns, more moves than the limit can copy at once. The node's `--repair-rate` still applies.

## Test

`TestMovesThatWaitForAHostTakeNoRebuildSlots` in `internal/controller/core/segments`.
