# A disk that was never used was not rebuilt while any host was disconnected

**Found by** a tester of replication (a model).

## How it showed

Ten new disks stayed at two replicas.

## Cause

A restarted replica without a fence awaits the holder of grant 1, which the records lacked, so it might have been any host.

## Fix

The replica is released if the disk's records are reconciled, not restored, and have no grant at all.

## Cost

None.

## Test

`TestReplicaOfADiskThatWasNeverUsedWaitsForNoHost` in `internal/controller/core/segments`.
