# Published figures: the store

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones.

performance.md has the current throughput on tmpfs, beside Ceph RBD.
**On this page, only large nodes and the stall beside another process have been measured on the current code.**

## Conditions

A virtual machine with 32 AMD EPYC vCPUs, Linux 6.18 and ext4 on one virtio disk, at commit e6b5f7c. Three store nodes, four hosts, a
controller and the guests are real processes, with TLS and checksums on. **All three replicas share the one disk.** The history of every
cluster run was checked and had no violation. Each cell has three runs, and a figure in bold misses its target.
The figures are of log format 2, without the parity page of large commits. Those on tmpfs used mapped files and no `fdatasync`.
The store has no such path: without it, reads on tmpfs are 24% slower and writes take 20% more CPU time.

`DURATION=5s tools/store-disk.sh MEASUREMENT` runs `drainless bench` and samples each store node's space, memory and descriptors. It needs
`make build`, fio and jq.

## On a disk

The machine was otherwise idle. Each run's target comes from the fio and tmpfs runs directly before it.

| `device` (fio, `O_DIRECT`) | Result |
|---|---|
| 1 MiB sequential writes, depth 8 | 2,180, 2,377, 2,258 MiB/s |
| 4 KiB write and `fdatasync`, p50 | 0.13, 0.13, 0.12 ms |
| 4 KiB random reads, depth 128 | 159,000, 147,000, 122,000 IOPS |

| Measurement | Workload | Target | Result |
|---|---|---|---|
| `depth1` | One 4 KiB write at a time, p50 | tmpfs plus two raw syncs: 0.52, 0.52, 0.51 ms | **1.08, 1.01, 0.97 ms** |
| `sequential` | 1 MiB overwrites, 8 disks × 8 | 60% of a third of fio: 436, 475, 452 MiB/s | 671, 543, 536 MiB/s |
| `random` | The same at random offsets | The same | 481, **375, 378** MiB/s |

At depth 1 the syncs of the three replicas queue on the one device, and each blocking call wakes other threads of its node. That row is
of commit 67eb6f4, on another such machine, and has two syncs per replica. The other rows have one. Random overwrites also make compaction read and rewrite live pages on that device.
journal/decisions/disk-path.md has the designs that were tried.

### Sustained overwrites

`DURATION=20s tools/store-disk.sh peak` overwrites 2 GiB with 4 KiB writes, Zipf 1.1, 8 disks × 128. `tools/store-disk.sh steady IOPS` then
does so for ten minutes at half of that rate, in an open loop. The targets are a p99.9 under 20 ms, and space under twice the live data.

| Disk | Peak IOPS | IOPS | p50 | p99 | p99.9 | Maximum | Peak space per replica |
|---|---|---|---|---|---|---|---|
| Not shared | 78,300 | 39,200 | 2.6 ms | 5.7 ms | 9.6 ms | 19 ms | 1.79 × |
| Shared | 44,300 | 22,100 | 3.4 ms | 9.3 ms | **32 ms** | 99 ms | 1.79 × |
| Shared | 41,600 | 20,800 | 4.4 ms | 177 ms | **517 ms** | 635 ms | 1.79 × |
| Shared | 65,000 | 32,500 | 3.7 ms | 10.3 ms | **46 ms** | 115 ms | 1.80 × |

The first run had 16 CPUs, while the measurements under Growth used the other 16 and tmpfs. The others are of commit 26b837b, which has the
same store code, on 10 CPUs of a second machine with Linux 7.3 and a disk of about 1,100 MiB/s. Other jobs shared that machine and its
disk, at load averages of 11 to 176. Under random 1 MiB writes, space peaks at 1.87 ×.

**Give each node a device of its own.** Another process's flush stalls every commit on the device. With `steady 10000`, the longest request took 34 ms alone, and 1,068 ms beside
`dd bs=1M count=1500 conv=fsync`. The synchronous writes of an fio job on that device took 15 and 634 ms in the same runs.

## Growth

These ran on tmpfs (`STORE_DIRECTORY=/dev/shm`, `TMPDIR=/dev/shm`), beside each other and the first sustained run.

| Measurement | Size | Ten times that |
|---|---|---|
| `size 64`, `size 640`: live data per node | 0.5 GiB | 5 GiB |
| whole run, with prefill, read-back and check | 12, 12, 11 s | 25, 23, 26 s |
| peak memory of a node, without its files | 92, 78, 85 MiB | 217, 228, 243 MiB |

## Large nodes

Every store node, controller, host and stand-in guest is a real process, with default rates and its files on tmpfs (`TMPDIR=/dev/shm`). Each row is one run on
a virtual machine with 32 Intel Xeon vCPUs, either on 8 idle ones or on 24 that other work shared. No history had a violation.

```sh
go test ./internal/store/engine -v -run LargeNodes -stored-gib 20480 -large-node-load 15s -timeout 30m
go test ./test/storage -v -run NewNodeFills -filled-gib 4
go test ./test/storage -v -run WavesDuring -rebalanced-gib 20
go test -tags testhooks ./test/upgrade -v -run 60Percent -node-mib 15000 -overwrite-kib 4 -overwrite-rounds 4 -timeout 30m
```

In `LargeNodes`, three nodes are 60% full of disks of 4 TiB. **Their initial data is not stored:** its blocks are holes, and the test computes their index pages at each read.
One such disk takes 5,000 uniform reads and overwrites a second, beside a neighbor that writes 4 KiB at depth 1. The load is too short to start compaction, which needs more memory.

| `LargeNodes` | Target | 4 TiB, idle | 20 TiB, shared |
|---|---|---|---|
| Peak memory of a node | 0.7 GiB per TiB | 2.2 GiB | 8.1 GiB |
| From SIGKILL until a write that needs the node | 1 s per TiB | 3.2 s | 11.1 s |
| The neighbor's p99.9 in the first 45 s of a deletion of 4 TiB | 20 ms | 6.0 ms | 11.4 ms |
| The large disk's latency, p50 and p99 | | 0.44, 39 ms | 3.7, 435 ms |

| Test | Result | CPUs |
|---|---|---|
| `NewNodeFills` | A new node fills at 326 MiB/s, and a wiped one is rebuilt at 329, which is the default limit. The neighbor's p99.9 is 5.0 and 9.0 ms. | Idle |
| `WavesDuring` | A store grows from 6 to 24 nodes and moves 20.2 GiB in 16 s, during three waves and the power losses of a source and a target. Every segment ends with three voters. | Shared |
| `60Percent` | Nodes of release e5a5bb6 with 8.8 GiB of data and no free space upgrade in 4 to 6 s each under load. Their files then take 83% of the capacity while 4 KiB writes replace the data four times, at 46,700, 37,500, 40,700 and 34,600 a second. | Shared |

A restart is slowest just before a checkpoint ends. The first of these commands measures that for the engine alone: 0.77 s for 1 TiB, on 32 idle cores.

```sh
go test ./internal/store/engine -run '^$' -bench LargeLog -benchtime 3x -stored-gib 1024
go test ./internal/store/engine -run '^$' -bench LargeDeletion -benchtime 1x -stored-gib 128   # a neighbor's commits meanwhile
TMPDIR=/dev/shm go test ./internal/store/server -run '^$' -bench Rebuild -benchtime 3x         # after random writes: 321 MiB/s
go test ./internal/store/link -run '^$' -bench IdleLinks -benchtime 1x
```

### Repeated three times

With the store's code of commit bd53e0c, on 8 reserved AMD EPYC vCPUs of a busy machine, with all three nodes and the load on those. No history had a violation.

| | Target | Runs | 8 TiB, once |
|---|---|---|---|
| Peak memory of a node with 4 TiB | 0.7 GiB per TiB | At most 2.3 GiB | 3.7 GiB |
| From SIGKILL until a write that needs it | 1 s more per TiB | 4.7, 4.5, 4.9 s | 6.9 s |
| The neighbor's p99.9 in the first 45 s of a deletion of 4 TiB | 20 ms | 10.3, 7.7, 5.5 ms | 6.9 ms |
| A new node's fill, and the neighbor's p99.9 | 256 MiB/s, 20 ms | 314, 326, 327 MiB/s; 10.9, 8.5, 7.6 ms | |
| A wiped node's rebuild, and the same | The same | 328, 328, 327 MiB/s; 11.6, 15.9, 10.3 ms | |
| Both ends of 5,000 idle links | 0.1 cores | 0.055, 0.057, 0.054 | |

A further TiB adds 0.5 to 0.6 s to a restart. With its fixed part, a restart at 4 TiB takes 1.2 s per TiB.

## Sparse disks

`sparse SIZE` migrates one VM with 2,000 IOPS 40 times.

| Disk | Pause p50 | Pause maximum | Time to hold, p50 | Whole run |
|---|---|---|---|---|
| 1 GiB | 0.65, 0.68, 0.61 ms | 2.1, 1.0, 1.9 ms | 0.67, 0.66, 0.64 ms | 9, 10, 10 s |
| 1 TiB | 0.66, 0.67, 0.66 ms | 1.8, 1.4, 1.0 ms | 1.15, 1.17, 1.11 ms | 11, 10, 11 s |

## Ceph RBD

`tools/ceph-baseline.sh` starts Debian's Ceph 16.2.15 on loopback, with three monitors, three BlueStore OSDs on tmpfs, three replicas and
no authentication or encryption. It measures with fio, three times, and removes everything again. Its figures are in
performance.md.
