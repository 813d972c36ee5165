# Repair on a 30 TB node

`tools/repairbench` runs real nodes on one virtual machine, all on one disk that reads about 84,000 random blocks a second. Unless stated, a figure is
a single run beside other work. Each row is measured by a workload that only its change affects.

| Change | Before (4de1f46) | After |
|---|---|---|
| A tree of digests: three nodes with a trimmed 64 TiB disk at 100 writes a second | 3.66 cores, 200 MB/s | 0.37 to 0.43 cores, 7 MB/s. A 64 MiB disk costs 0.22 and 5.9. |
| Exports ask for the ranges with data: 356 MiB on 200 GiB | 47 s | 0.7 to 0.9 s, three runs |
| Concurrent reads, batched writes and a higher limit, not measured apart: a rebuild after random writes | 30 MiB/s, under a limit of 128 | 212 to 225 MiB/s, three runs; 324 on tmpfs |

## Catch-up

| Option | Verdict |
|---|---|
| Each chunk remembers the log position of its last change | Memory per chunk, state per peer, and a full comparison after each restart |
| Skip the comparison while the sequence numbers have no gap | The comparison also informs a peer that the host cannot reach. |
| **Sums of digests over 128 and 16,384 chunks** | Chosen. It needs no state, and the release's digests are its lowest level. |

With sums that the engine computed by scanning, the figure was 0.59 cores. What remains above the small disk was not profiled; that disk has one segment and the large one 64.
A range that the replica lacks entirely is pulled without its digests.

## The rate

The old limit was never the bound. After random writes each block is its own extent, and the source read them one after the other.

| Concurrent reads per source | MiB/s | A neighbour's writes: p50, p99.9 (ms) | The same before the rebuild |
|---|---|---|---|
| 8 | 81 | 1.6, 9.4 | 0.7, 1.7 |
| 16 | 74 | 3.3, 23 | 2.4, 13 |
| 32 | 98 | 2.8, 32 | 1.5, 11 |
| **64** | 159 | 3.0, 15 | 1.1, 6.1 |
| 128, in a queue of their own | 184 | 7.0, 28 | 0.9, 6.1 |

The last column shows how much other work disturbed these. Reads delay commits in the device's queue, so a separate queue in the daemon protected nothing.
Reads are now submitted 16 at a time. The one disk serves both sources and the receiver, which is the likely reason why it stays below the limit that tmpfs reaches.

The token bucket's burst is 32 MiB at the new rate, which would form one commit. A window over all peers was rejected, because a frozen peer would
hold it. Instead a reply waits until the open commit has less repair data than a bulk flow may add. That was built first, and never measured without.

A link's transfers used to get the budget oldest first, so a catch-up waited for a copy, which for 256 GiB takes 14 minutes. They now take turns.

## Idle replicas

The guess that 10,000 idle replicas cost much was wrong: 0.02 cores and 105 to 116 MiB, before and after. A restart takes 2.3 s until no segment is degraded,
and took 6.2 s on a busier machine. Two costs were found by reading, and removed without a measurement, since three nodes cannot show them:

- Any write made the node report its position to every peer five times a second, and a node will have about 170. It now reports to the peers of the segments that changed.
- Each tick scanned every scheduled comparison.

The scrub ran on the goroutine that schedules repair, at 4 MiB/s, or 50 days for 18 TB. It now has its own, and a rate that ends a pass in seven days. A fixed higher
rate would have cost small nodes CPU for nothing. No pass at that size has run.
