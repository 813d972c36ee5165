# `store maintenance` skipped its check after a failover

## How it showed

A tester (a model) of the waves froze the leader. The command accepted a node that a disk needed, and stopping it stalled a VM.

## Cause

A node without a stream to the leader was taken for one that is down.

## Fix

Every node is checked.

## Cost

A node that is down needs `--force` while another of its segments' nodes is unavailable too.

## Test

`TestMaintenanceOfADisconnectedStoreIsChecked` in `internal/controller/core`.
