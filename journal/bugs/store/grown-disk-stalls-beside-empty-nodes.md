# A grown disk filled three store nodes and stalled beside empty ones

**Found by** a tester of the command's reports (a model).

## How it showed

A disk grown from 64 MiB to 2 GiB stalled at 245 MiB on nine nodes of 320 MiB.

## Cause

A growth keeps the disk's segments, and a replica moves only whole.

## Fix

A growth is refused if a segment would exceed the largest node, the cluster has more nodes than the disk can use, and a new disk would have more segments. The error names export and import.

## Cost

A thin disk can no longer be grown far beyond a node's capacity in such a cluster. A disk that was grown earlier stays as it is.

## Test

`TestGrowthBeyondWhatItsSegmentsCanHoldIsRefusedIfMoreNodesWouldHelp` in `internal/controller/core/segments`.

## What failed

New segments for the added range were not built: the layout is in every signed configuration and in each host's state.
