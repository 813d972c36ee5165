# A new disk was placed on two safe machines

## How it showed

A tester (a model) of the waves created a VM while two hooks ran. Its disk had replicas on both machines, and their reboots stalled it.

## Cause

New segments ignored releases and maintenances. For moves and `store maintenance`, a release counted for only an hour.

## Fix

A segment prefers store nodes that may not stop, and gets at most one that may. The capacity check uses the same function, since a disagreement would crash the leader. A release counts for as long as it lasts.

## Cost

A disk that would need two such nodes is refused.

## Test

`TestNewDiskHasAtMostOneReplicaThatMayStop`, `TestNewDiskIsRefusedIfItNeedsTwoStoresThatMayStop` and `TestReleasedMachineCountsForAsLongAsItIsSafe` in `internal/controller/core`.
