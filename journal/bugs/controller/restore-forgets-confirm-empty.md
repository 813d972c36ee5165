# A restore forgot `store confirm-empty`

## How it showed

A tester (a model) of the operator's tools restored a backup from before a node lost its mount and was rebuilt. The node was reported as empty and counted as absent.

## Cause

The check of the mount point used only the restored record.

## Fix

A node that votes in a configuration at least as new as the record's is accepted.

## Cost

None.

## Test

`TestRestoreKeepsANodeThatWasRebuiltWithoutItsMount` in `internal/controller/core`.
