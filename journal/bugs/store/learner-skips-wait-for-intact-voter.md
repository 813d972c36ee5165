# A learner gave up every block of a badly corrupt source at once

## How it showed

A tester (a model) of the store corrupted 300 MiB on one voter while the only other holder was down for 15 s. The learner was promoted after 4 s, the
returning holder was told to drop its replica, and all 300 MiB failed to read.

## Cause

A copy remembered at most 65,536 missing versions. Beyond that it stored them as lost at once, and then found nothing to wait for.

## Fix

A copy keeps the missing versions of each source as extents, without a cap, and stores none as lost before it ends.
A second pass that stores the overflow was rejected: it cannot tell a lost version from one that was never on a quorum.

## Cost

Up to 40 bytes of memory per corrupt block and source, during a copy.

## Test

`TestRebuildCopiesAnyNumberOfBlocksThatOneSourceHasCorrupt` in `internal/store/storetest`.
