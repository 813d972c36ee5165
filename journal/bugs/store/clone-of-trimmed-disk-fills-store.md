# A clone of a snapshot from before a discard filled the store

**Found by** a tester of disks (a model).

## How it showed

The nodes went from 52% to 90%, and an unrelated VM stalled.

## Cause

The estimate was the disk's current data, without what its snapshots retain. A resumed clone subtracted its progress twice.

## Fix

The estimate is everything that the replicas store, less what only other snapshots have, up to the disk's size.

Since any estimate can be low, a node also refuses the new blocks of an operator's or a worker's grant from 80% on, or if their unsettled writes would take the guests' recovery reserve. That does not make it report itself as full.

## Cost

A clone can be refused although it would fit, if the disk has much data that its snapshot lacks. An import that adds blocks fails on a node above 80%, where it could use 90%. A single node above the limit still catches up from its peers.

## Test

`TestCloneNeedsSpaceForTheDataThatItsSnapshotRetains` in `internal/controller/core/snapshots`, and `TestBulkWritesLeaveGuestsTheirSpace` in `internal/store/engine`.

## What failed

A first version compared the snapshot's id with that of its cut, and so estimated zero. With a limit of 83% the nodes then ended at 87%, because each also pulls the unsettled writes that only its peers had accepted. The other VM's write completed.
