# What the benchmark-only code was worth

## Problem

Three pieces of release 58714f6 ran only under the benchmark, so its figures described a product that no user had. All three are deleted.
Keeping them behind a switch was rejected, since no deployment could turn it on. This page has the figures before and after each deletion.

## Method

An otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18. Every node and stand-in guest is a real process. 64 GiB of the
machine's memory were written once beforehand, since the first use of a page is slow. The commits of a comparison ran alternately, three times
each, and a cell has every run in order. Times are in milliseconds. No finished run had a violation or a guest I/O error.

```sh
git checkout COMMIT && make build
bin/drainless bench scenarios/NAME.yaml --store-directory /dev/shm --report report.json [--control --duration DURATION]
```

## Replicas read the injected delay

`slow-tail.yaml --control --duration 10s`, about 480,000 requests. Half are reads, and the report does not list them apart.

| Commit | Requests over 200 ms | Request p99 | IOPS |
|---|---|---|---|
| 74b0b9e, before | 13,077, 12,986, 13,186 | 612, 567, 652 | 48,458, 48,534, 48,517 |
| d959042, deleted | 18,048, 18,013, 18,030 | 608, 649, 614 | 47,610, 47,601, 47,755 |
| db44b7e, [the client decides](slow-reads.md) | 13,192, 12,916, 12,675 | 671, 662, 392 | 48,368, 48,353, 48,697 |

The deletion took 5,000 more requests past 200 ms, and the client's rule recovers all of that. The p99 of all requests shows neither change.

## A separate I/O path on tmpfs

`store-write.yaml` and `store-read.yaml`, with `--control --duration 10s`.

| Figure | a93b0d1, before | c78d9ea, deleted |
|---|---|---|
| Write IOPS | 226,585, 249,770, 262,293 | 239,221, 241,177, 247,880 |
| Store CPU time per write, µs | 46.9, 44.8, 42.4 | 53.6, 53.8, 52.6 |
| Read IOPS | 611,341, 677,426, 713,470 | 516,041, 515,955, 531,416 |
| Store CPU time per read, µs | 13.6, 12.7, 12.1 | 21.5, 20.9, 20.4 |

Reads lose 24% at the median. Writes keep their rate and cost 20% more CPU time.

After the deletion, `noisy-neighbour.yaml --control --duration 10s` has scans of 2,063, 2,217 and 2,126 MiB/s, bulk writes of 918, 899 and
888 MiB/s, and a commit-log p99 of 163, 158 and 161. That is the baseline of [the fair queues](fairness.md).

## Agents behaved differently at a barrier

They staggered their pauses, stopped the garbage collector and took real-time priority early. `storm-mixed.yaml`, 2,010 handoffs, none rolled back:

| Figure | d30935d, before | c69839b, deleted |
|---|---|---|
| Spread of the pauses' starts; over 100 is invalid | 68, 67, 67 | **554, 682, 382: all invalid** |
| Most VMs paused at one instant | 244, 209, 197 | 98, 81, 102 |
| Pause p50 | 4.1, 3.8, 3.9 | 2.6, 2.6, 2.4 |
| Pause p99 | 26, 20, 16 | 6.9, 7.1, 7.0 |
| Pause maximum | 40, 50, 22 | 12, 17, 11 |
| I/O stall p99 | 841, 722, 748 | 653, 674, 616 |
| Requests over 200 ms, of about 620,000 | 261,951, 250,943, 230,187 | 239,062, 230,428, 196,107 |

The shorter pauses are no gain: they begin over half a second, so fewer compete for the CPUs. The likely cause is that
an agent now waits for a CPU at normal priority before it starts a pause. That was not traced.

## The cost of isolating guests

`paced.yaml`, and `store-write.yaml --control --duration 6s`. Only these two steps of the isolation work were measured by themselves.

| Commit | Pause p50 | Pause p99 | Write IOPS | Host CPU per write, µs | Store CPU per write, µs |
|---|---|---|---|---|---|
| db44b7e, before | 0.64, 0.64, 0.64 | 1.37, 1.40, 1.34 | 219,771, 228,119, 233,453 | 25.9, 25.8, 25.6 | 55.7, 54.6, 54.5 |
| 941b52c, bounded requests and buffers | 0.67, 0.65, 0.60 | 1.80, 1.18, 1.29 | 232,662, 234,760, 243,152 | 30.8, 30.2, 28.4 | 56.8, 56.9, 54.7 |
| c4e0543, before | 0.94, 0.88, 0.85 | 1.90, 1.75, 1.78 | 210,950, 226,375, 224,792 | 30.1, 29.3, 30.2 | 70.7, 66.8, 67.2 |
| 792ea51, confined VMMs | 0.93, 0.89, 0.87 | 1.86, 1.84, 1.68 | 212,132, 222,202, 224,634 | 30.0, 28.4, 27.3 | 70.2, 68.7, 68.3 |

Neither makes the median run's pause p99 or throughput worse than the earlier range, though one run of 941b52c has a higher p99. The bounds cost a host
about 4 µs per write. The 105 commits between the two pairs added 0.23 ms to the median pause and 10 µs of store CPU time to a write, and were not
bisected. One of them, 426e7c0, makes the pause include the start of the guest's disks.

## Against the release

The same method on another machine of that size, whose host was busier. Its vCPUs waited for 14, 6 and 6% of the CPU time used in the release's runs, and
for 7, 3 and 1% in the others. In the runs above it was under 0.5%. [Performance](../../docs/performance.md) has further figures of 8dca126.

| Scenario | Figure | 58714f6 | 8dca126 |
|---|---|---|---|
| `paced` | Pause p50 | 0.63, 0.72, 0.60 | 0.94, 0.93, 0.99 |
| | Pause p99 | 2.6, 2.4, 1.6 | 2.1, 4.7, 3.8 |
| | I/O stall p99 | 14.9, 10.4, 9.8 | 11.5, 17.4, 12.8 |
| | Request p99 | 5.1, 4.6, 3.6 | 5.6, 8.7, 6.6 |
| `brownout` | Requests over 200 ms | 6,063, 5,819, 5,837 | 4, 4, 4 |
| | The same in a control run | 1, 1, 1 in 10 s | 4, 4, 4 in 30 s |
| | Carried latency p99 | 296, 288, 290 | 149, 151, 148 |
| | I/O stall p99 | 282, 283, 282 | 151, 148, 146 |
| | Pause p99 | 3.4, 1.0, 1.4 | 3.9, 3.8, 2.0 |
| `noisy-neighbour`, control of 10 s | Commit-log p99 | 170, 175, 174 | 16.6, 10.5, 11.2 |
| | Scans, MiB/s | 2,040, 2,050, 1,831 | 1,106, 1,829, 1,547 |
| | Bulk writes, MiB/s | 785, 916, 866 | 610, 845, 759 |
| `store-write`, control of 6 s | IOPS | 227,706, 245,005, 226,879 | 168,186, 227,557, 219,610 |
| | Store CPU time per write, µs | 39, 44, 44 | 62, 59, 60 |
| `extra/store-removal` | Longest request | | 33, 28, 20 |

Waves over slow storage and commit logs beside bulk I/O gain. A healthy paced wave and the store's CPU cost are worse.

### What failed

- `storm-mixed.yaml` has become slower since c69839b, where its wave took 10 s and a whole run 34. Two of three runs passed a timeout of 70 s. In one
  the wave had taken 48 s. The other had completed no handoff, and did not exit within 15 s of SIGINT, so a hang is not excluded. The third wave took 38 s and was invalid,
  with a spread of 265. The cause was not looked for.
- `paced.yaml` beside 128 busy loops, each in its own session, gave no report, because a timeout of 75 s was too short. The runs were in rounds 14, 15 and 18 of 18.

The interrupted runs' histories were not checked. Completion forwarding and the fairness commits were not measured by themselves on an idle machine.

## The storm with and without confinement

One run each of `storm-mixed.yaml` at `38588f9`, on 32 cores. Both were invalid and had no violation.

| VMMs | Wave | Pause p50, p99 | Spread of the starts |
|---|---|---|---|
| Confined (the default) | 66 s | 18, 259 ms | 1,278 ms |
| `DRAINLESS_HOST_UNCONFINED_VMMS=true` | 22 s | 14, 83 ms | 978 ms |

The wave took 10 s at `c69839b`. So creating and destroying 2,010 sets of namespaces in one kernel is the first suspect, and it does not explain all of the loss. Nothing was profiled.
