# Snapshots as layers of the index

[The protocol](../../docs/internals/snapshots.md) says what was built.

## Problem

A running database's disk could not be backed up. A snapshot must be one cut across all disks of a VM, without a drain, without work in the pause, and without a cost for disks that have none.
The store already gives each write a version, so a cut is one sequence number per segment. The hard parts are keeping the versions beneath it through repair, and doing so in a paged index, where a write does not read the entry that it displaces.

## Roofline

A cut needs no I/O on the host, and one durable round trip for its confirmation. A first overwrite needs no more I/O than any write, since the log never overwrites in place. A read needs one index lookup.

## Options

| Option | For | Against |
|---|---|---|
| An index of displaced entries per cut (the research note) | A current read takes one lookup | Each first overwrite must read its index page, which the paged index exists to avoid |
| Freeze the segment at the cut, and start a new top | Simple | Late writes and repairs below the cut must still enter the frozen part, and the unsettled set would move at each cut |
| **A layer per cut, each an ordinary segment** | Writes stay blind. Compaction, checkpoints, digests and the scrub apply unchanged. A deletion moves no data | A read looks at up to 33 layers in memory |

Who cuts a stopped disk: a store node under a grant, since the controller has no store client, and the CLI may exit. The same worker copies clones.
A clone that shares pages with its source would be instant, but would tie both disks to the same nodes and give a page two owners.

The incremental format is qcow2 with 4 KiB clusters, which we write ourselves: with 64 KiB clusters, scattered changes of 4 KiB would export 16 times the data.

## What the tests found

- Records before the checkpoint's start, in the first replayed commit, sent writes to the wrong layer. The engine's crash property found it.
- The model left out learners and seals. A seal's watermark could settle past a cut that the replica had not heard of, and a learner could pass a cut before its source listed it. Both have a rule and a mutation now.

## Figures

On 8 reserved cores of a busy machine, with three store nodes on tmpfs and TLS, and not on the 32 idle cores of the targets. `DRAINLESS_SPEED_DIRECTORY=/dev/shm go test ./test/storage -run TestSpeed -v` repeats ours.

| Case | Target | drainless | Ceph 16.2 RBD |
|---|---|---|---|
| `snapshot create` of a running 4 TiB disk | 1 s | Mostly 20 ms; the worst of 50 took 215 ms | |
| Slowest request during it, at 5,000 IOPS | 10 ms | At most 4 ms in 19 of 20, and **18.7 ms** in one | |
| Random reads with 32 snapshots | 95% | **93%**, 96% and 99% of about 140,000 IOPS | 41% to 48% of 57,000 |
| First overwrites with 32 snapshots | 80% | 97% to 101% of about 90,000 IOPS | 40% to 55% of 9,400 |
| Incremental export of 14, 55, 210 and 354 MiB of scattered blocks | Proportional | 64, 164, 493 and 771 ms; all 2 GiB in 1.7 s | |
| Clone of 2 GiB | 1 GiB/s | **0.46 to 0.51 GiB/s** | |

Between two snapshots, about 0.6% of the blocks were overwritten at random. Ceph had three BlueStore OSDs, an image of 512 MiB and `rbd bench` with 128 requests of 4 KiB, without TLS or tuning.

- Reads kept only 71% to 81% while each one searched up to 33 layers. `layerhints.go` caches the highest layer of each block, in at most 72 MiB per node. A working set above 256 GiB per node partly searches again.
- Requests waited for up to 62 ms after a snapshot. The measurement of its space, which the cut triggers, retook the engine's mutex ahead of them. It now does less per empty chunk, and pauses for waiters. The next section has the remaining outlier.

Under `scenarios/crashes.yaml`, 83 snapshots were taken during 110 faults. None failed, and each passed the history check and read the same twice. All 20 clones of PostgreSQL passed. Both were repeated after [the later fixes](../bugs/controller/disk-operations-raced-with-restores.md), with 86 snapshots and the same result.

## On 32 idle cores

Three alternating runs each, on AMD EPYC vCPUs with real processes, three store nodes on tmpfs and TLS. "Before" lacks the two changes below.

| Case | Target | Before | After |
|---|---|---|---|
| Slowest of 20 `snapshot create` of a running 4 TiB disk, ms | 1,000 | 33, 40, 36 | 41, 39, 36 |
| Slowest of 20 `disk resize`, ms | 1,000 | 82, 80, 76 | 81, 80, 76 |
| Slowest request in the 0.3 s from a snapshot, ms | 10 | 3.7, 3.5, 3.4 | 5.1, 4.1, 4.1 |
| The same from a resize, which follows a snapshot | 10 | **10.8**, 5.8, **11.7** | 6.1, 5.9, 5.6 |
| The same before any snapshot | | 4.4, 4.8, 4.1 | 4.7, 4.0, 5.3 |
| Reads with 32 snapshots, of about 101,000 IOPS | 95% | | 99.8%, 96.7%, 104.9% |
| First overwrites, of about 80,000 IOPS | 80% | | 99.1%, 94.8%, 96.8% |
| Slowest incremental export of 14, 56, 216 and 363 MiB, ms | Proportional | | 112, 254, 716, 999 |
| Slower of two clones of 2 GiB, GiB/s | 1 | **0.56, 0.57, 0.57** | **0.64, 0.64, 0.67** |

The reads' earlier 93% came from one pair of 3 s. Each run now has four pairs in both orders, and runs still differ by 8 points, so the cost of the layers is below the noise. The read path did not change. Ceph was not measured again.

**The slow request.** A lightly loaded node has one Go processor. The measurement of the snapshots' space paused only for a waiter on the engine's mutex, but with one processor nobody reads a socket, and so nobody waits, until the runtime preempts it after 10 ms.
It now also sleeps after each 2,048 chunk records. That was inferred from the code and the 10 ms, and not traced. The cost is a measurement, and so a heartbeat, that takes up to about twice as long on an idle node.

## The clone misses 1 GiB/s on three nodes

A `perf` profile of three clones on 8 reserved cores of a busy machine has 13.4 CPU-seconds per GiB, which by itself bounds 8 cores at 0.6 GiB/s.

| Goroutines | CPU-seconds per GiB | Largest parts | Per goroutine |
|---|---|---|---|
| Writers of connections: three of writes, and the read replies | 4.6 | Socket 2.0, AES 1.3, copies 0.5, CRC 0.5 | **About 1.2** |
| The nodes' readers | 3.7 | AES 0.9, socket 0.7, copies 0.7, engine 0.6 | **About 1.2** |
| The nodes' maintenance | 2.6 | `fallocate` on tmpfs 2.5 | 0.9 |
| The worker's readers | 1.0 | AES, copies, socket | 0.3 |
| Commits | 0.8 | File writes | 0.3 |

**Roofline.** Each of three nodes gets every byte over one TLS connection, with one goroutine at each end. That allows about 0.8 GiB/s, however many cores there are. A bare TLS copy takes 0.9 and 1.1 CPU-seconds per GiB at its two ends, so even that is at 0.9 GiB/s.
More needs several connections per node for one attachment, which the store's client does not have, or a disk whose segments are on more nodes.

| Attempt | Result |
|---|---|
| Read the source over separate connections, so that a node's reader does not also serve the reads | From 0.57 to 0.64 GiB/s. Kept |
| Compute each block's checksum once in the copy's goroutines, through a field of the request, instead of in each of the three writers | 0.59, 0.60, 0.54 against 0.62, 0.61, 0.62. Not kept. The nodes' readers are just as slow, and it does nothing for them |
| Eight store nodes, so that each connection carries at most half of the data | 0.73, 0.74, 0.46, and with the checksums 0.50, 0.48, 0.91 |

The hypervisor withheld 4 to 24 CPU-seconds from each run of the last two rows, against under 1 before. So the roofline's prediction for eight nodes is neither confirmed nor refuted.

A limit of 1,000 IOPS gave 1,010, 1,009 and 1,008 through four migrations and a replacement of the agent, on 8 reserved cores.

## Not built

A restored controller cannot adopt later snapshots. A running VM's stopped device cannot be cut, since its requests are not known to be replayed. A node that has lost a commit copies its segments' snapshots again.
