# Striping a disk

## Problem

Contiguous segments spread a large disk's load only if there are many. With 64, a disk touched up to 192 nodes, a handoff sent 192 fences, and a hot range
still lay on three nodes.

## Design

Stripe unit i belongs to segment i modulo the segment count. The contiguous layout is the case of one unit per segment, so `vdisk.Layout` has one code path
for both, and a replica still sees one contiguous segment. Recovery, seals and repair did not change. Only this design was built; the alternatives are arithmetic.

| Question | Choice | Alternative |
|---|---|---|
| Unit | 4 MiB, the largest read or write, so a request has at most two parts | With 256 KiB, every 1 MiB request would be split and copied |
| A discard | One request per segment, since any range of the disk is contiguous in each | One per unit makes 256 requests and unsettled ranges per GiB |
| A read or write that crosses a unit | One request per unit | One per segment needs a gather and a scatter, and saves nothing at this unit |
| The token | `stripe_bytes` beside `segment_bytes`, which still gives the segment count | A count of its own could contradict the sizes |

The release ignores unknown fields of a token, and would have read a striped disk at the wrong offsets. A striped token therefore has format version 2, which it refuses.

Stripes break up the runs of requests that a node admits together. [Grouping by segment](io-path.md#one-path-for-tmpfs-and-disks) restores them.
