# Space on a store node

## Problem

A node accepted every write until no file was free. One thin disk or one rebuild then stopped the overwrites of every tenant. A host's
recovery rewrites unsettled blocks, so a full store could not even be read. Nodes reported their files as used, which is up to 1.75 times the
live data, so the controller refused rebuilds at 57%.

## Options

| Option | Result |
|---|---|
| More reserved files per class of write | Rejected. Free files say how far compaction is, not how full the node is: they run out at 57% too. |
| Limits only in the controller | Rejected. A thin disk grows without asking it. |
| **Limits on live data, by the purpose of a write** | Built: 90% for new blocks, 92% for repair, none for overwrites and recovery. |
| Count unsettled blocks twice, so that their recovery always fits | Rejected. The oldest write can be refused because of later ones, which cannot settle before it. |

The rejected options were judged on paper. Two consequences of a refused write needed rules of their own. It holds its disk's watermark
back, so that disk's overwrites free nothing and would fill the rest; they stop at 93%. Only lower versions count as a backlog, or the
deadlock of the last row returns. And a discard behind it would never settle, so such a write is let in up to 95%.

Repair first stopped at 85%. On real processes, nodes that a guest had filled to 90% then never caught up with each other, and a
removal onto a node of the same size could not finish. The reserve for rebuilds is the controller's job; the node only protects overwrites.

## Zero ranges

A zero range cost 24 bytes per block unless it covered a whole chunk of 4 MiB, so a trim in pieces of 1 MiB cost as much index as data.
Partial ranges are now runs: 24 bytes of memory and 42 of checkpoint per piece, instead of about 6 KiB of each. The index also grew at Settle, which
cannot be refused, until no checkpoint fitted and the node could neither delete nor start. Chunks are now created when the write is admitted.

## Discards behind a refused write

A discard frees nothing until the watermark passes it, and so needs every earlier write. The replica first exempted those writes from all
limits, so a guest that followed each write with an empty discard was not limited at all. The exemption also stopped at the reserve of free
files, where a discard of 256 blocks waited for good behind a write of 8. Now such writes go up to 95%. They go beyond that, and into the
reserve, only if the pending discards cover at least as many stored blocks as the unsettled writes add.
