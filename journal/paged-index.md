# An index in pages on the disk

## Problem

The index took 9.5 GiB of memory and 21 s of restart per TiB (144 s on a shared disk), locations ended at 16 TiB, and a 30 TB node would have had
3.6 million files. The targets are 1 GiB and 2 s per TiB. That is 4 bytes and 7 ns per block, so neither the entries (24 bytes) nor
compaction's map from pages to blocks (8 bytes) can stay in memory.

## Options

Only the last row of each table was built. The others were judged on paper; [storage-engine.md](storage-engine.md) measured Pebble.

| How a write meets the pages | Judgment |
|---|---|
| Load the chunk, change it, write it back | 20 KiB of index per random write. |
| Read the old entry, then buffer the new one | `Settle` could wait for the disk or fail, and replay would need pages that are gone. |
| **Buffer without reading** | A mask per chunk keeps live bytes exact and answers for holes. The highest version of a page decides nearly every conflict. The price is that a digest is unknown until the old entry has been read. |

| How compaction finds owners | Judgment |
|---|---|
| A summary per file, and a lookup per page | One random index read for every page of a victim, dead ones too. |
| Summaries and a durable bitmap of live pages | Two more structures that can be damaged, and a wrong bit loses data. Logs of version 2 have neither. Their repair needs a scan anyway. |
| **Scan the index for the emptiest sixteenth of the files** | Nothing durable but one bit per file. Live counts are only estimates: a file is reused on the scan's evidence alone. After a restart compaction waits for two scans, so it keeps 2% of the capacity free. |

When parity cannot restore a page, the node does not know which versions it has acknowledged. Answering "corrupt" needs a version: a low one
would hide an acknowledged write, and a high one would make hosts wait for a version that never existed. So the process exits, and the next start
takes the path of a lost commit. It only marks the index as suspect, so that read errors which pass cost no incarnation.

## Space

A fixed 1.4 times would have raised the bytes written per uniform overwrite from 1.6 to about 2.7 on every node, also a nearly empty one. The limit
therefore follows the capacity: garbage may fill 82% of it, and beyond that 1.37 times the live data.

With 1.38, saturating overwrites of 640 GiB peaked at 1.381, 1.394 and then 1.400. Writers do not wait for a scan, and afterwards they took every file that
compaction freed, so each excess stayed. Now one of every eight freed files is removed until the limit holds again.

## Wrong guesses

- Replay was expected to cost its CPU time. It waited for one read at a time: 1.55 s for 367 MiB. With 16 pending it took 1.38 s for 1,371 MiB.
- Those 1,371 MiB should have been 550. A checkpoint got one step per round of maintenance, and the new steps made rounds long, so it stretched over
  twelve times its size of log. A late checkpoint now goes first.
- Logging the bit of each retired file left one commit per file after a deletion, and no mutation to make a checkpoint due.
- The first test of lost pages on a real node damaged them one at a time, and the scrub kept replacing each before the next was damaged. Once
  the node did exit, its reason stayed in the logger's queue.

## Results

[store-performance.md](../docs/development/store-performance.md#large-nodes) has the figures. The restart misses its 2 s per TiB. One goroutine
decodes up to two checkpoints of 0.2 GiB per TiB, applies the writes between them, and then walks the index twice. In a profile at 640 GiB, with one
checkpoint, decoding took 40% and the walks 24%. Both could run per segment in parallel; that was not built.

The engine's change alone, in three alternating runs on 32 idle CPUs and tmpfs, where the index fits its buffer:

| | Before | After |
|---|---|---|
| `BenchmarkOverwrite`, uniform, µs | 3.3, 3.3, 3.1 | 3.1, 2.9, 3.0 |
| `BenchmarkRead`, µs | 2.1, 2.0, 1.7 | 2.4, 2.1, 2.0 |
| `store-write.yaml`, thousand IOPS | 130, 238, 251 | 232, 248, 251 |
| `store-read.yaml`, thousand IOPS | 540, 541, 582 | 508, 561, 593 |

A large node pays more per write. At 640 GiB, with compaction running, a written byte cost 1.3 of index reads and 0.13 of index writes. Filling a node at 2 TiB
spent 60% of its CPU time on encoding checkpoints, which are frequent in order to keep the restart short.

The run at 4 TiB failed for a reason of the tool: without overwrites the holes leave no free space, so the node refused the neighbor's new blocks. It
had opened that log under a limit of 5 GiB. The index took 1,426 MiB.

## No space for the checkpoint after a lost commit

`TestAnyDamageIsAdmittedAndYieldsNoWrongData` with `-seeds 1000` found three logs on full file systems, each with a checkpoint larger than a file,
that could not complete the checkpoint after a loss. Each start then takes a new incarnation and appends a commit, until `Open` returns `ErrFull`.
In all three the loss is reported, no read returns wrong data, and the log recovers once the file system has space.

| Seed | Index | Cause | State |
|---|---|---|---|
| 877 | In memory | Without the lost commits' records, the index refers to 2 files that had been freed. None of 11 is free. | Fixed |
| 296 | Paged | The same with 1 file. 2 of 16 are free, and the checkpoint needs 3. | Fixed |
| 543 | Paged | Without a superblock, replay starts at commit 11 instead of 56. Compaction cannot free replayed files, which are 10 of 14. | **Fails** |

In the first two, compaction could have freed a file, but it moved no page while a checkpoint was running on the reserve. After a loss it now accepts
a victim whose live pages fit in the current destination, which takes no free file. With that, seeds 0 to 1,058 pass in memory, and
0 to 930 with pages, except 543. That one fails without the change too: the test had stopped at 296.

## Left as it is

Seed 543: no reserve guarantees space for a checkpoint after arbitrary damage.

After these starts, the scan's `livePageCount` of an untracked file was up to twice the true count (30 in a file of 16 pages). The probable cause is that
`claimKnownPages` and `visitPagedEntries` both count a moved page. The estimate can delay a file's compaction. No file is freed on the basis of it.
