# A restored start ran a VM on two hosts

## How it showed

A tester (a model) of the operator's tools restored a backup from during a cold start whose former host was confirmed down. The VM had since returned to that host, whose agent was disconnected. A second copy booted, and the original was killed.

## Cause

A restored start with a target skipped the check of the replicas' grants, and the restored confirmation cleared the host.

## Fix

The fixes for outdated records had already closed it: every try of a start accounts for the replicas' grants, and a restore clears confirmations. This adds the case as a test.

## Cost

None.

## Test

`TestRestoredStartWaitsForAHostThatWasConfirmedDownInTheBackup` in `internal/controller/core`.
