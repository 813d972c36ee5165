# A retry ran the hook of a removed host

## How it showed

A tester (a model) who followed leads from the code removed a failed host, brought its machine back under another name with a VM, and retried the wave. The hook ran for the old name.

## Cause

The retry queued removed hosts, and a host that is confirmed down was always safe.

## Fix

The retry leaves them out. A host that is confirmed down is not safe while another host has its machine, and its machine's connected store nodes and controllers are checked.

## Cost

None.

## Test

`TestRetryLeavesOutARemovedHost` and `TestReinstalledMachineKeepsItsQuorumCheck` in `internal/controller/core`.
