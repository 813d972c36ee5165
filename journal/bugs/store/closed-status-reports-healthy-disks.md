# With closed records, `cluster status` reported no degraded segment

**Found by** a tester of the user's commands (a model).

## How it showed

It printed "0 of 0 segments degraded" beside a dead store node, which the upgrade procedure takes for permission to continue.

## Cause

A leader without a core has only the counts of records, and the others were printed as zeros.

## Fix

The API counts every recorded segment as degraded and unreported. The command prints only totals.

## Cost

The four lines have another text while the records are closed.

## Test

`TestStatusOfClosedRecordsHasNoLiveCounts` in `internal/cli`.
