# A replica that had missed writes was reported healthy if the VM had migrated since

**Found by** a tester of replication (a model).

## How it showed

`store maintenance` succeeded while a voter lacked 8,000 of 15,360 blocks.

## Cause

A new epoch without writes has no sequence number that could show a gap, and a repaired write counted only if it was from before the replica's own last epoch.

## Fix

A repaired write from before the watermark's epoch makes the replica behind. One that learns an epoch's watermark without having had its fence compares at once, and counts as having a gap until that has ended.

A tester then saw a maintenance granted 2 s after a short cut, a migration and a stop. A gap counts only after 2 s, and the end of an epoch only at the next comparison, 5 s later.
Both now make the node's evidence [as old as they are](k43-maintenance-misses-idle-cut.md), so a permit waits for them. The count of degraded segments still follows by those seconds.

## Cost

An ordinary handoff causes no further comparison or report, since its first fence has no watermark. A replica that was cut only from the source, in its last seconds, is found by the usual comparison after 5 s.

## Test

`TestHealthAndPermitsHaveEvidence` in `internal/testing/simulation` fails at its first seed without the fix. See also `TestReplicaThatHasMissedTheEndOfAnEpochIsBehindAfterAHandoff` and `TestHandoffWithoutAFaultMakesNoReplicaBehind` in `internal/store/storetest`.
For the permits, see `TestEvidenceIsAsOldAsAMissedWriteThatNoReportShows` there, and the simulation's `releaseAfterShortCut`.

## What failed

Marking every replica behind at every epoch was not built: each migration would degrade its segments and unshare their groups in the leader.
