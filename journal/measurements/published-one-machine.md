# Published figures: one machine

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones.

A paced handoff pauses a VM for 1 ms at the median and under 5 ms at p99. Over storage that takes 140 ms, a wave has no more
requests over 200 ms than its control run. No finished run had a violation or a guest I/O error. **A storm of 2,000 VMs on one machine misses its targets.** Missed targets are in bold.

## Conditions

A virtual machine with 32 AMD EPYC vCPUs and Linux 6.18 that ran nothing else. Its host was shared: the vCPUs waited for up to 7% of
the CPU time that they used, most in the first run. Every host, store node, controller and stand-in guest is a real process on loopback, with TLS and
the benchmark's thread limits. The store is on tmpfs, and 48 GiB of memory or more were written once beforehand, since the first
use of a page is slow. Unless a section names another, the code is that of commit 67eb6f4, except for the store removal and the noisy neighbours, which ran at 8dca126, for release 1396873. Run as root, so that pauses get real-time priority.

```sh
make build
bin/drainless bench scenarios/NAME.yaml --store-directory /dev/shm --report report.json
bin/drainless bench scenarios/NAME.yaml --store-directory /dev/shm --control --duration 30s
```

A control run has the same load and store faults with no wave. benchmark.md defines the figures. Times are in
milliseconds, and a list has one value per run, in order. journal/measurements/cost-of-the-fixes.md compares them with release 1396873.

## Emptying a host

Commit 8ac8a73 and release e5a5bb6 ran `full-host` and `paced` alternately, after `tools/warm_memory.py 100`. The other figures of this section are of commit 68e7828, which had smaller chunks and no bound on late rounds. All runs were valid and had no violation. `full-host.yaml` empties a host with 15 VMs and 40 GiB.

| Scenario | Figure | Target | drainless | e5a5bb6 |
|---|---|---|---|---|
| `full-host` | Time until safe to reboot, s | 6 | 4.6, 5.7, 4.5 | 33.0, 32.5, 31.2 |
| | Longest pause | 10 | 2.5, 1.9, 2.2 | 2.3, 2.2, 1.5 |
| | I/O stall p99 | | 30, 23, 23 | 14, 7, 11 |
| | Requests over 200 ms | 0 | 0, 0, 0 | 0, 0, 0 |
| `extra/fast-dirty` | Most bytes of one handoff, over the VM's memory | 2.6 | **2.7**, 2.1, **3.1** | |
| | Longest pause | | 4.9, 4.5, 3.8 | |
| `noisy-neighbour` | Commit latency p99 during the wave | 15 | 10.9, 9.9, 10.7 | |
| `paced` | Pause p99 | 2.5 | 1.8, 1.8, 1.6 | 1.8, 2.1, 1.8 |

`tools/measure_memory_copy.sh GIB COUNT` moves one stand-in back and forth. With `--max-pause 300us` it rolls back, here once per size.

| Memory | Attempts | First round, GiB/s | Pause | Pause of a rollback |
|---|---|---|---|---|
| 2 GiB | 3 | 7.9 to 8.9 | 1.5 to 1.7 | 1.2 |
| 8 GiB | 12 | **9.0** to 10.7, median 10.0; the target is 10 | 1.2 to 1.9 | |
| 48 GiB | 3 | 9.7 to 10.1 | 1.7 to 1.9 | 2.0 |

Each agent takes 1.1 to 1.3 CPU-seconds per GiB. A bare copy with Go's TLS into huge pages takes 0.9 and 1.1, and reaches 11.3 GiB/s.
Into memory that the hypervisor has not backed yet, commit 9c3109b moved 8 GiB at 2.7 GiB/s, and `full-host` took 12.3 s with one pause of 35 ms, in one run each.

On a link of 1 Gbit/s that disk writes fill to 60%, pre-copy takes 96% or more of the rest. Requests then take 19 ms at p99 with guests of 64 MiB and 27 with 256 MiB, and at most 72.
That is one run each on 8 cores, with each daemon in a network namespace behind a `tbf` queue of 20 ms.

## Paced wave

`paced.yaml` makes 321 handoffs among 90 VMs at 33,500 IOPS. `extra/store-removal.yaml` does so while one store node is being removed and
another is killed. Every attempt completed.

| Figure | Target | `paced` | `extra/store-removal` |
|---|---|---|---|
| Pause p50 | | 1.24, 1.00, 1.00 | 1.11, 0.97, 0.87 |
| Pause p99 | 5 for `paced` | 4.4, 2.8, 1.9 | 5.8, 2.9, 1.8 |
| Pause maximum | 50 | 7.2, 5.6, 2.4 | 7.4, 5.5, 2.0 |
| I/O stall p99 | | 18.0, 12.8, 12.8 | 18.5, 13.0, 14.6 |
| Bystanders' latency p99 | | 7.3, 5.7, 4.5 | 9.0, 5.9, 4.7 |
| Longest request | 200 | 23, 21, 15 | 33, 28, 20 |

By arithmetic a pause needs about 0.4 ms: three one-way messages, four wake-ups and the last pages.

## Slow storage

`brownout.yaml` makes 126 handoffs at 12,100 IOPS while every request takes at least 140 ms. The wave and the control run each have about 363,000 requests.
In alternating runs, commit 8ac8a73 had 4, 4 and 4 requests over 200 ms and a stall p99 of 146 to 148, and e5a5bb6 had 4, 5 and 4, and 147 to 150.

| Figure | Target | Wave | Control, at 8dca126 |
|---|---|---|---|
| Requests over 200 ms | Control + 10 | 4, 4, 4 | 4, 4, 4 |
| Request latency p99 | | 146, 146, 147 | 146, 145, 145 |
| Carried requests' latency p99 | Control's request p99 + 10 | 148, 148, 148 | |
| I/O stall p99 | | 148, 147, 150 | 146, 147, 147 |
| Pause p99 | 5 | 2.1, 2.0, 2.6 | |

## Noisy neighbours

In `noisy-neighbour.yaml --control --duration 10s`, four VMs saturate the store with 1 MiB requests beside 12 commit logs. The throughput targets are
80% of the median without fair queues (commit c78d9ea, on a quieter machine of the same size).

| Figure | Target | Runs |
|---|---|---|
| Commit latency p50 | | 4.3, 2.4, 2.8 |
| Commit latency p99 | 10 | **16.6, 10.5, 11.2** |
| Scans, MiB/s | 1,701 | **1,106**, 1,829, **1,547** |
| Bulk writes, MiB/s | 719 | **610**, 845, 759 |

## Storm

A storm releases all pauses at one barrier. A run is valid only if they start within 100 ms and at most 1% of the attempts fail. No run had a violation.
The new code ran after 60 GiB of memory or more had been written once. The quiet machine ran commit 1d058a1 for `storm-large-disks`, and 1e3ce21 for the controls and the others. **The machine of 7e9d030 was disturbed**: its vCPUs waited for 20% of
their CPU time in `storm-large-disks`, and for 7 to 9% in the others. The e5a5bb6 runs are earlier ones, with no memory written beforehand.

| Scenario | Figure | Target | Quiet machine | 7e9d030, disturbed | e5a5bb6 |
|---|---|---|---|---|---|
| `storm-large-disks`: 510 VMs, disks of up to 2 TiB | Valid | Yes | Yes, yes, yes | **No**, yes, yes | No, no, no |
| | Pause p99 | | 23, 25, 24 | 149, 93, 48 | 13, 15, 13 |
| | I/O stall p99 | Control + 50 | 44, 40, 42; control 9 | **1,433, 335, 249** | 511, 521, 515 |
| | Requests over 200 ms | 0 | 0, 0, 0 | **45,211, 3,061, 2,131** | 8,544, 9,748, 7,465 |
| `host-full-queues`: 15 VMs with 1,024 requests each | Pause p99 | 5 | **5.1** | **5.5** | |
| | I/O stall p99 | Control + 50 | **83** | **136**; control 16 | 177 |
| `storm-mixed`: 2,010 VMs, 60,000 IOPS, a store node down | Valid | Yes | **No**, spread 234 | Yes | No, spread 1,850 |
| | Pause p99 | 50 | **108** | **98** | 126 |
| | Duration of the wave, s | 15 | **51** | **60** | |
| | Databases' I/O stall p99 | Control + 100 | **2,009**; control 140 | **4,767** | |
| `storm-full`: 2,010 VMs with 1,024 requests each | Valid | Yes | | **No**, 38 rollbacks | |
| | Pause p99 | 100 | | **272** | |

Commit 8ac8a73 also alternated with e5a5bb6 on `storm-large-disks`. Two runs were valid, with a pause p99 of 23 and 26, a stall p99 of 41 and no request over 200 ms.
**The third was invalid, with 79,409 such requests**; its vCPUs waited for 410 s, against 3 s in the others. e5a5bb6 had 5,792 to 8,223, and waited for at most 13 s.

One machine is short of CPU time for 2,010 VMs: the load of `storm-mixed` alone takes about 28 of its 32 cores, and the pauses need all of them for about 100 ms.

## Packet loss

Each daemon ran in its own network namespace, behind a router that dropped packets, on a busy machine. No socket option shortens TCP's timeout.

| Loss | Result |
|---|---|
| 1% on every link | 4,641 paced pauses had a p99 of 11 ms, and the longest took 81 |
| Each Commit and its first retransmission | Pause p99 27 ms |
| 1% between hosts and the store, with one node down | None of 35,079 requests took over 200 ms, and the longest took 97 |

## Store throughput

4 KiB random requests from the guest's ring to three replicas on tmpfs, 8 disks at depth 128, with TLS and checksums. This code and release e5a5bb6 ran alternately on one
idle machine, whose vCPUs waited for 2 to 5% of their CPU time. Ceph RBD 16.2.15 followed there, with three OSDs on tmpfs and no authentication or encryption.

```sh
bin/drainless bench scenarios/store-write.yaml --store-directory /dev/shm --control --duration 4s    # and store-read.yaml
RUN_SECONDS=4 tools/ceph-baseline.sh
```

| Figure | Target | drainless | e5a5bb6 | Ceph RBD |
|---|---|---|---|---|
| Write IOPS | 400,000 | **193,000, 209,000, 215,000** | 186,000, 189,000, 203,000 | 13,300, 13,100, 12,300 |
| Writes per core of store CPU time, all replicas | 20,000 | **15,300, 16,400, 18,000** | 14,200, 14,300, 14,800 | 840, 790, 730 |
| Read IOPS | 900,000 | **467,000, 503,000, 517,000** | 432,000, 458,000, 446,000 | 118,000, 109,000, 131,000 |
| Reads per core of store CPU time | | 47,000, 46,000, 46,000 | 39,000, 41,000, 41,000 | 7,400, 7,000, 8,300 |
| Write at depth 1, p50, ms | 0.4 | Not measured | | 1.66, 1.70, 1.74 |

| CPU time per request, µs | Guest | Host | Store, all replicas |
|---|---|---|---|
| Write | 4.1, 3.7, 4.0 | 29, 27, 28 | 65, 61, 56 |
| Read | 3.5, 3.4, 3.3 | 17, 16, 16 | 21, 22, 22 |

store-performance.md has the store on a disk, and nodes of up to 20 TiB.

## Replacing an agent

The longest request that fio sees in any of 15 Linux guests of one host, each with 500 requests a second, under TCG on QEMU 11.1 at commit bd20abc.
Each figure is the worst of a run's three events. For SIGKILL the test, and not systemd, starts the next agent after the unit's `RestartSec`.

```
go test -tags qemu ./test/qemu -v -run MeasureAgentStalls -stall-guests 15 -stall-disk-size 4TiB -qemu-versions 11.1
```

| Event | Target | Longest request |
|---|---|---|
| None | | 7.1, 6.8, 8.0 |
| Replacement of the agent | 25 | 22.1, 24.3, 24.3 |
| SIGKILL of the agent | 150 | 112, 99, 99 |
| `disk resize` of a 4 TiB disk, which returned after 61 to 83 ms | 10 | 7.2, 7.3, 8.3 |

## Not measured on this code

The waves of `slow-tail.yaml` and `late-writes.yaml`, `--handoff drain`, and `paced.yaml` as a
control run or beside busy loops have no current figures.

The sweep (plot), the storm on separate machines, the
45,000 handoffs and the store on a disk were measured for release 58714f6. That code staggered the pauses
at a barrier, read the injected storage delay, had a faster path on tmpfs and ended a pause before the disks had started, so those figures may overstate this code.
These figures of large VMs are also from then (commit ef61150):

| Figure of `large-vm.yaml` | Target | Runs |
|---|---|---|
| Longest pause | 25 | 2.7, 5.2, 3.8 |
| Guest progress ratio | 0.7 | 0.999, 0.999, 0.999 |
| Most bytes of one handoff, over the VM's memory | 3 | 1.6, 1.8, 1.7 |
| Throttled handoffs | | None of 139 |
