# A node that had missed a discard and new writes filled up in its catch-up

**Found by** a tester of the core (a model).

## How it showed

It stayed at 91% and behind, beside peers at 68%.

## Cause

A transfer pulls chunks in ascending order and ended at the first refused write, so it never reached the zero ranges that would free the space.

## Fix

The transfer skips refused writes, and fails at its end. If it has freed space it is repeated at once. Otherwise the next full pass waits until the watermark has risen.

## Cost

A full node pulls data that it then refuses, once per change of the segment. A transfer for which a host waits keeps its own rules.

## Test

`TestCatchUpReachesTheDiscardsBehindTheWritesThatDoNotFit` in `internal/store/storetest`.
