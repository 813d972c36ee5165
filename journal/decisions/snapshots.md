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
- Requests waited for up to 62 ms after a snapshot. The measurement of its space, which the cut triggers, retook the engine's mutex ahead of them. It now does less per empty chunk, and pauses for waiters. The cause of the remaining outlier is not established.
- The clone has not been profiled. It reads two replicas and writes three, and here all of that shares the 8 cores.

Under `scenarios/crashes.yaml`, 83 snapshots were taken during 110 faults. None failed, and each passed the history check and read the same twice. All 20 clones of PostgreSQL passed.

## Not built

A restored controller cannot adopt later snapshots. A running VM's stopped device cannot be cut, since its requests are not known to be replayed. A node that has lost a commit copies its segments' snapshots again.
