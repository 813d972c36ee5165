# A rebuild onto a slow disk kept the whole difference in memory

## How it showed

A tester (a model) of the store slowed the syncs of a rebuilding node to 32 MiB/s. A rebuild of 1 GiB took 1.3 GiB of memory.

## Cause

Only `--repair-rate` paced the pulls, whose data went straight into the open commit.

## Fix

No pull is sent while the open commit has 16 MiB. The writes of hosts wait from 8 MiB on, so they cannot starve repair.

## Cost

None on a disk that keeps up.

## Test

`TestRebuildPullsNoFasterThanItCommits` in `internal/store/storetest`.
