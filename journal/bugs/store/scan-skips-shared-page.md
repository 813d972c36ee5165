# A scan could leave a shared page without an owner

**Found by** a tester of the engine (a model), by reading.

## How it showed

It was never seen in a cluster. An engine test shows a live page without an owner, which compaction would free.

## Cause

The scan skipped an unsettled version that shares its page with a settled one. If the settled one was replaced before the scan reached its chunk, nothing marked the page.

## Fix

The scan marks the page of every unsettled version. Marking one twice has no effect.

## Cost

None.

## Test

`TestScanMarksASharedPageWhoseSettledVersionIsReplacedMeanwhile` in `internal/store/engine`.
