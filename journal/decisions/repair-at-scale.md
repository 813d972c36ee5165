# Repair on a 30 TB node

A comparison listed one digest per 4 MiB, a source read one extent after the other, and the scrub needed 50 days for 18 TB. Commit 047c572 has
the options and their figures, in `journal/repair-at-scale.md`: a tree of digests, 64 concurrent reads per source, and a share of each commit for repair.
Those were ported by hand. This entry has what differs.

| Question | Option | Judgment |
|---|---|---|
| How does a node know that its peer has the tree? | A new protocol version | Not needed. |
| | **The reply states its level** | The previous release ignores the request's level and leaves the reply's at zero, which is what it lists. |
| How is a range pulled that the replica lacks? | Without its digests (047c572) | Such a pull cannot list what the replica has, so both sources send everything. |
| | **Down to the chunks, with the two sources starting at opposite ends** | Each sends half, and then finds equal digests. A trimmed range costs 12 bytes per 4 MiB once. |

The level first went into `Sequence`, as in 047c572. That field has since become the tag of the position, so an upgraded node took a tag for a level and
compared for ever. The simulation passed, because both sides were new; the rolling upgrade on real processes found it.

The first version compared 512 MiB at a time, which doubled the pulls of a zero range. A comparison now covers 1 GiB.

The share of each commit first applied always. With syncs of 250 ms, 1 GiB then took over 100 s. It now applies only beside sparse writes.

`BenchmarkRebuild` on 32 idle cores and tmpfs, one run before that change: 321 MiB/s, which is the rate limit, and 3 ms at a neighbor's p99.9. Under a load of 100 it had 60 MiB/s.

Not ported: batched writes of pulled extents, position reports only to the peers of changed segments, and turns between a link's transfers.

## Stalls of 635 ms

The run that had them shared its device with other jobs, and the run that did not had a maximum of 19 ms. A program without any store code, on such a machine, ran
16 KiB `O_DIRECT` writes with `fdatasync` for 12 s:

| Operation | Beside other jobs: p99, maximum (ms) | Also beside `dd conv=fsync` of 700 MiB |
|---|---|---|
| Overwrite | 7.9, 133 | 62, 412 |
| Write to a preallocated extent | 8.2, 136 | 62, 403 |
| Creating a file | 11, 123 | 94, 418 |

The guess was the file system's work for new extents. It makes no difference: one flush of another process fills the device's queue, and all three replicas were on that device.
A later experiment reproduced it on the store, at 10,000 writes a second for 15 s, beside fio with 200 synchronous writes a second. Alone, the store's longest request took 34 ms and fio's 15.
With two runs of `dd conv=fsync` of 1,500 MiB on the same device, they took 1,068 and 634 ms. A commit makes four operations, each of which can wait behind such a flush.

A node could also create a file while it held the engine's mutex, which stalled its reads too. Bulk writers now wait for a spare file instead.
