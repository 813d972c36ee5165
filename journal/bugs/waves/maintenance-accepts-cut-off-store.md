# `store maintenance` accepted a node that was only cut off

## How it showed

A tester (a model) who followed leads from the code cut a store node's link to the controllers. The command accepted it while VMs needed it.

## Cause

That of [maintenance-unchecked-after-failover](maintenance-unchecked-after-failover.md).

## Fix

Every node is checked.

## Cost

The same.

## Test

`TestMaintenanceOfADisconnectedStoreIsChecked` in `internal/controller/core`.
