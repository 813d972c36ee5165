# Zero ranges and lost blocks in a recovery

## Problem

A recovery read every unsettled block in pieces of 1 MiB and wrote it again. After a sparse import of 1 TiB whose watermark had not
left, that was a million reads and writes: 94 s without I/O. A block with no intact copy made it wait for ever.

## Zero ranges

| Option | Result |
|---|---|
| Settle before the import exits | Built, but a host that dies during `fstrim` sends nothing |
| Join the zero pieces before writing them | Not built: the reads remain |
| A read that returns extents | Not built: the engine would need a range query across settled and unsettled versions |
| The collection lists zero ranges with their versions | Chosen: under 1,034 requests per node for 1 TiB |

A zero range needs no read if it is above the collected watermark, no collected seal voids it, and no collected write of data
overlaps it. No settled version can be higher then. A range at or below the watermark must not be rewritten: a later write
may have settled on the other member. More than 4,096 ranges of a segment take [further pages](../bugs/store/trim-of-full-store-blocks-recovery.md).

## Lost blocks

Skipping the block would let the seal expose its older data. The recovery instead writes a version that reads as corrupt. A node of the
previous release cannot store one, so during an upgrade such a recovery still waits until two members are upgraded.
