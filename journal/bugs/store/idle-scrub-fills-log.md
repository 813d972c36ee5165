# The scrub of an idle node grew the log until the node refused fences

**Found by** a tester of the engine (a model).

## How it showed

Nodes without any mutation filled their file systems, and an export hung.

## Cause

The scrub's position is logged without a log position, and no checkpoint began while the position was unchanged. Two other writers cleared that condition by hand.

## Fix

A checkpoint may also begin once the log has grown by half a file since the end of the last one, whoever wrote it.

## Cost

An idle node takes an occasional checkpoint.

## Test

`TestScrubOfAnIdleFullNodeLeavesTheMetadataReserve` in `internal/store/engine`.
