# The store on a real disk

All runs are `tools/store-disk.sh` with three nodes on one virtio disk and 10 CPUs, on a machine with a load average of 30 to 130. Most are
single runs of 4 or 5 s, so differences under 15% are within the noise.

## Reads stopped at 20,000 to 30,000 a second

The guess was the 64 goroutines that each blocked in `pread`. Linux asynchronous I/O in their place gained little. The disk's own counters
then showed about 2.4 device reads per guest read. A read hedged 2 ms after its versions had arrived. On a saturated disk every payload is
later than that, so every read went to all three replicas, which kept the disk saturated.

| Reads | Hedge delay | IOPS | Store CPU per read |
|---|---|---|---|
| 64 goroutines | 2 ms | 29,300 | 111 µs |
| Asynchronous | 2 ms | 35,200, 34,800 | 140, 110 µs |
| Asynchronous | adjusted so that 1 read in 32 hedges (not kept) | 73,600 | 66 µs |
| 64 goroutines | a multiple of the mean latency, two replicas asked | 94,700 | 57 µs |
| **Asynchronous** | **the same** | **105,100** | **44 µs** |

By itself, asynchronous I/O gains 11% and a fifth of the CPU time. It also reads the pages of a fragmented request in parallel. It was
preferred to io_uring, which container runtimes commonly deny.

## Random 1 MiB writes were bound by compaction's latency

A step read, wrote and synced 1 MiB, and each of those waited 3 to 4 ms behind the nodes' 4 MiB commits. Writers wait for compaction at
1.75 times the live data. Steps of 4 MiB under large commits, which skip dead runs of over 256 KiB, took 207 and 218 MiB/s to 274 and 275.
Small commits keep the small step, since they wait behind it.

## Depth 1 after a heavy load

A prefill leaves up to eight spare files that were allocated but never written, and the next 8,000 small commits each paid for a journal
write. The engine now zero-fills one more file when the load turns light: p50 0.68 to 0.64 ms in one pair of runs, and 0.91 to 0.83 ms in
another. A quarter of the node's CPU time at depth 1 is the Go runtime's monitor thread, which each blocking call wakes.

## Tail latency: a miss

| Run | IOPS | p99.9 |
|---|---|---|
| 20 s, before the larger compaction steps | 25,000 | 31 ms |
| 5 s | 25,000 | 19 ms |
| 10 min, at half of the peak measured just before it | 19,700 | 260 ms |
| 170 s | 25,000 | 27 ms |

The ten-minute run had stalls of up to 420 ms. Nothing sampled the disk during it, which was a mistake: the cause is unknown. The 170 s run
was sampled every second and had no such stall. It shows that half of the peak IOPS is not half of the disk. The peak is measured over
seconds, partly while the log still grows and nothing is compacted, so it overstates the rate that can be sustained.

While the log still grows, zero-filling new files doubles the writes: 706 MiB/s at the device for 293 MiB/s of replica data. In the steady
state the device wrote 374 MiB/s and read 355 MiB/s for 231 MiB/s, because compaction reads its victims whole. Reading only live pages,
asynchronously, is the next thing to try.

## Pacing compaction

A ten-minute run at 8d00e0a had a p99.9 of 89 ms at 30,500 IOPS. A commit of several blocks makes four device operations in turn, and each
could wait behind a 1 MiB read of each of three compactions. Commit 4601437 waits after each step and splits the reads. The comparison is
two alternating runs of 25 s at 25,000 IOPS, on a shared disk whose fio rate varied from 1,044 to 3,140 MiB/s within the hour.

| Compaction | p99 | p99.9 |
|---|---|---|
| At full speed | 29, 5.7 ms | 74, 9.7 ms |
| Waits up to three times a step's duration | 5.1, 15 ms | 8.3, 27 ms |
| **The same, with reads of at most 256 KiB** | 4.9, 5.2 ms | 6.7, 9.7 ms |

That is within the noise of the disk, so the gain of pacing by itself is not established. The peak is now measured over 20 s, most of them
with compaction, which makes half of it a lower load than before. Ten minutes then gave 9.6 ms with a disk to itself, and 32, 46 and 517 ms
on the shared one.

- A trial before those had a p99 of 8.8 ms and a p99.9 of 364 ms. In one second the disk took 913 MiB instead of 400, probably another
  job's page cache, and the backlog took two more. Writeback was sampled from then on, and did not explain the later stalls. The run with
  517 ms coincided with a load average of 175.
- Reading only the live pages was rejected by arithmetic. A victim is a quarter live, and this disk reads one 4 KiB page in the time of
  three or four sequential ones. A device that is faster at small reads would gain.
- Sequential 1 MiB writes were 678, 717 and 716 MiB/s at 8d00e0a and are 671, 543 and 536, and random ones went from 434, 412 and 540 to
  481, 375 and 378. Those were different machines on different days. The two builds were not run alternately, so pacing is not ruled out.

## Depth 1: a miss

A trace shows that 93% of the commits have one write and its watermark, so they take one sync, not the two of
[last-commit.md](last-commit.md). fio's write and sync take 0.17 ms alone and 0.24 ms when three jobs share the device. The rest is
wake-ups: a node on a disk keeps all its processors, and uses 0.3 ms of CPU time per write against 0.1 on tmpfs.

| Design | p50 on an idle machine, tmpfs 0.30 ms | On the shared one |
|---|---|---|
| **A commit goroutine, all processors** | 0.63 ms | 1.05, 0.84, 0.99 ms |
| The reader commits (314e568, reverted), and maintenance wakes every 16th commit | 0.62 ms | |
| The same on two processors | 0.69 ms | |
| The same on all, with raw system calls | 0.69 ms | |
| The governor's one processor, ordinary system calls | | 1.05, 0.81, 0.94 ms |
| One processor and raw system calls (c0aeebe, reverted) | 0.56 ms | 0.78, 0.75 ms |

Only the last gains, since both the idle processors and the runtime's monitor thread must stay asleep. But the whole node stops during each
sync, with its reads, pings and heartbeats. An asynchronous `RWF_DSYNC` write that completes on an eventfd might give the gain without
that. It was not built.

## Terabytes

| Problem | Options | Result |
|---|---|---|
| One descriptor per 8 MiB file ran out at about 90 GiB of data | Larger files make an empty node and each compaction victim larger. Packing files into containers changes the format. **A cache of descriptors** changes neither. | 133,907 files with 10,010 descriptors |
| Replay read one page per small commit | **Read 256 KiB ahead** while commits average 64 KiB or less | 5,000 one-block commits: restart in 79 ms instead of 662 ms (`BenchmarkRestartAfterSmallCommits`) |
| The collector lets the heap reach twice the index | An index outside the heap needs explicit freeing in every simulated engine. **Lower `GOGC` as the index grows**, and reuse replay's buffers. | 10% instead of 100% by arithmetic; not measured on a daemon of that size |

## Failures on real daemons

A seccomp filter that fails `fdatasync` or `fallocate` from the 40th descriptor on makes the fault strike under load, with no privilege and
no hook in the product. With it, and with a full 256 MiB tmpfs, the tests found no defect. A VM migrates while all of its replicas are full.
