# A full host trapped every start that was placed on it

## How it showed

A tester (a model) of the clients filled the runtime directory of the emptiest host. Every start chose it, and then waited for ever.

## Cause

The next try needs that host to revoke its grant, and the revocation needed a new record, which failed as the start had.

## Fix

A revocation that gets no record goes to the table of floors, which keeps its file open and 64 KiB allocated.

## Cost

One descriptor and 64 KiB per host. That lasts for about 3,000 revocations while the directory stays full.

## Test

`TestRevocationWithoutSpaceForARecordIsBinding` in `internal/agent`, and `TestStartLeavesAHostWithAFullRuntimeDirectory` in `test/e2e`.
