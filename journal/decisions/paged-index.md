# An index in pages on the disk

## Problem

The index took 9.5 GiB of memory and 21 to 144 s of restart per TiB, and locations ended at 16 TiB. The targets are 0.7 GiB and 1 s per TiB.
That is 3 bytes and 4 ns per block, so neither the entries (24 bytes) nor compaction's map from pages to blocks (8 bytes) can stay in memory.

The design is that of commit 047c572, whose `journal/paged-index.md` compares the options: a write is buffered without reading the old entry, and
compaction finds the owners of the emptiest sixteenth of the files by a scan. It was ported by hand, as format 5. This entry has what differs.

## Damage

| Option for index pages that the parity cannot restore | Judgment |
|---|---|
| Exit, and take a new incarnation (047c572) | One bad 8 KiB rebuilds 18 TB, and any read error ends the process. |
| Drop the entries, and make the segment unverified | It needs a durable flag. Read errors that pass on all three nodes would drop all three copies. |
| **Refuse the chunk's reads, pull it from both voters, then discard the pages** | Chosen. Nothing is given up before its replacement is stored, so no state has to survive a restart. |

One voter suffices when the pulled versions give the pages' digest. Without that, a lost chunk blocked the rebuild of another voter, and that rebuild blocked the repair.

While a chunk is unreadable, no scan ends: compaction would free its data, and the pages may become readable again. The node compacts the files that it tracks, and
fills if the repair waits for long. A chunk answers for all of its paged blocks or for none, since a repair would otherwise skip the blocks of a readable page and then discard them.

Moving the parity page away from its set does not help against two damaged neighbors, and spreading a set's pages makes each merge and scan four reads.
Two parity pages, for the even and the odd pages, restore any two neighbors, and cost one page in six.

A page that two versions share is never paged, so each paged entry keeps one owner. Lost versions are never paged either.

## Restart

`BenchmarkLargeLog` has the longest replay: a checkpoint, small commits until the next is due, and all of that one, 1.05 GiB per TiB. On a machine with a load of 20 to 100:

| Step | Effect at 1 TiB |
|---|---|
| Records go to 8 goroutines by segment | Decoding, 3 CPU-s, leaves the reader |
| A second image reuses the chunk's memory | Replay would otherwise leave one index of garbage. At `GOGC=10` from an empty heap, collection took 21 of 39 CPU-s, so the daemon lowers it only from 512 MiB on |
| The two walks over the index run in parallel | The reader's CPU time falls from 2.0 to 1.15 s |
| Queues of 256 MiB instead of 2 | The reader had waited 0.7 s. A checkpoint has one segment after the other, so short queues kept one goroutine busy |

Wall times on that machine were 2.8 to 6.3 s, and said nothing. One run on 32 idle cores took 0.77 s, with 0.42 GiB of heap.

20 TiB, in 107,074 files on tmpfs, opened with a peak of 8.6 and 8.7 GiB and served 20,000 random reads. That took 131 and 161 s, under a load of 90 to 130.

## Snapshots and growth

The engine has no size, so growth needs nothing. [Snapshots](snapshots.md) give each cut a segment of its own.

## Cost

A cold read takes two reads of the device. An overwrite reads one index page later. Checkpoints are up to a third of a large node's log.
On a full node of 64 files, compaction moved twice as much as before, because it now keeps 2% of the capacity free for the time of a scan.
A chunk whose pages were lost leaves the live counts of its files too high until a restart.

## On real nodes

`TestLargeNodes` gives the store daemon the benchmark's `largeLog` through `Hooks.WrapFileSystem`, in disks that a real controller has created. Real index pages would take
120 GiB per node at 20 TiB. The figures are in docs/development/store-performance.md. What the runs taught:

- A stand-in tracks its writes to a 4 TiB disk in ranges so large that its read-back takes hours. The test checks that guest's history without one.
- A deletion of 4 TiB frees about 25 GiB a second on idle cores and tmpfs. On a shared disk at a load average of 80, it had not ended after 12 minutes. A scan for compaction ran beside it, and took more CPU time than the deletion.
- The release, 60% full and under closed-loop overwrites, takes every free file, then refuses repair and stays degraded for as long as the load lasts. An upgrade that waits for health
  before each store node therefore never starts. With the store nodes first, the cluster became healthy, and the files fell to 83%.
- The large disk's own p99 was 39 to 435 ms. The fixture takes three quarters of a node's CPU time there, to compute pages and to collect their garbage. But comparisons under random writes also
  read index pages on a connection's goroutine (`ListLevelDigests`, 4.5%). Check next whether guests wait for those.
- Not shown: compaction at 20 TiB. The log starts at 1.3 times its data, and would need hours of overwrites. `TestNodesThatAre60PercentFull` shows it at 8.8 GiB.
