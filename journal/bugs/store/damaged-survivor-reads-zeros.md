# After `disk recover` from a survivor with a lost commit, that commit's blocks read as zeros

**Found by** a tester of the store's fixes (a model). Release 0.4.0 has it too.

## How it showed

A guest wrote 40 MiB. Two nodes were wiped, and 2 MiB in the middle of the third's log were destroyed. The plan said that only writes after the last one, or missed ones, could be lost. After the recovery, 2 MiB read as zeros with a success status.

## Cause

A replica stayed complete across a lost commit, so [the lost range](k16-lost-segment-reads-zeros.md) was not stored, and the plan trusted its watermark.

## Fix

A start that finds lost commits marks each complete replica in its metadata, until it has finished a copy. Such a seed counts as incomplete for the lost range, and the plan names it.

## Cost

One byte in metadata of version 5. After such a recovery, blocks that were never written fail too. A block whose overwrite was in the lost commit still returns its older version, since nothing names those blocks. A crash in the moment between that start's first two commits loses the mark.

## Test

`TestGenerationFailsReadsOfTheBlocksInTheLostCommitsOfItsSeed` in `internal/store/storetest`, and `TestPlanNamesTheSurvivorsWithLostCommits` in `internal/controller/core/segments`.

## Rejected

Clearing `wasComplete` instead would let a complete replica of an older generation outrank this one.
