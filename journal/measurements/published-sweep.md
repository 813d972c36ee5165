# Published figures: the sweep of depth, latency and block size

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones. The plot is `published-sweep.svg`.

The sweep measures the pause and the I/O stall at depths of 1, 128 and 1,024, storage latencies of 0, 50 ms, 500 ms and 2 s, and block sizes
of 4 and 128 KiB, beside `--handoff drain` and a control run.

These figures are from commit `ef61150`, which had no completion forwarding and ended a pause before the disks had started.

In the worst of three runs, the pause p99 is at most 5 ms in 13 of the 19 unsaturated cells, **5.2 to 12 ms** in the other six, and at most 14 ms
in the five saturated cells, whose target is 50 ms. With draining it reaches 2,062 ms. The I/O stall misses its target, one storage round trip above
the control run's, in **11 of the 24 cells**, by at most 62 ms.

## Results

Commit ef61150, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. All 120 runs were valid, without a violation or an I/O error.
Times are in ms, slashes separate the three runs, and misses are bold. Carried is the median number of requests per handoff, in the run with the most.
performance.md has the plot.

| Block | Depth | Latency | Round trip | Saturated | Carried | Pause p99 | Drain: pause p99 | I/O stall p99 | Control: I/O stall p99 | Drain: I/O stall p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB | 1 | 0 | 0.38 |  | 1 | 3.7 / 1.7 / **5.2** | 2.7 | **12** / 7.2 / **13** | 9.2 | 6.6 |
| 4 KiB | 1 | 50 | 51 |  | 1 | 1.6 / 1.3 / 3.5 | 41 | **104** / **104** / **107** | 52 | 53 |
| 4 KiB | 1 | 500 | 508 |  | 1 | **9.5** / 1.7 / 2.9 | 477 | 652 / 609 / 611 | 513 | 512 |
| 4 KiB | 1 | 2,000 | 2,017 |  | 1 | 1.5 / 1.7 / 1.5 | 2,001 | 3,002 / 3,004 / 3,003 | 2,033 | 2,021 |
| 4 KiB | 128 | 0 | 1.4 | yes | 128 | 3.5 / 1.6 / 1.7 | 8.6 | **11** / **9.8** / **9.3** | 4.7 | 10 |
| 4 KiB | 128 | 50 | 52 |  | 128 | 2.2 / 2.6 / 1.3 | 53 | **106** / **106** / **104** | 42 | 57 |
| 4 KiB | 128 | 500 | 508 |  | 128 | **6.0** / 2.1 / 1.6 | 488 | 706 / 657 / 627 | 493 | 517 |
| 4 KiB | 128 | 2,000 | 2,032 |  | 128 | 2.1 / 1.3 / 1.7 | 2,032 | 3,011 / 3,010 / 3,014 | 2,000 | 2,034 |
| 4 KiB | 1,024 | 0 | 7.1 | yes | 965 | 6.3 / 5.2 / 6.1 | 33 | **23** / **19** / **20** | 6.5 | 37 |
| 4 KiB | 1,024 | 50 | 56 |  | 1,024 | 2.3 / 1.5 / 2.1 | 61 | **109** / **106** / **110** | 44 | 79 |
| 4 KiB | 1,024 | 500 | 509 |  | 1,024 | **12** / 1.8 / 4.9 | 504 | 682 / 626 / 589 | 483 | 539 |
| 4 KiB | 1,024 | 2,000 | 2,013 |  | 1,024 | 1.7 / 1.5 / 1.3 | 2,029 | 3,007 / 3,010 / 3,015 | 1,982 | 2,044 |
| 128 KiB | 1 | 0 | 0.83 |  | 1 | 1.2 / 2.7 / 4.2 | 2.1 | 8.2 / 7.9 / **9.1** | 8.2 | 12 |
| 128 KiB | 1 | 50 | 51 |  | 1 | 1.2 / 1.2 / 4.1 | 47 | **105** / 103 / **112** | 53 | 58 |
| 128 KiB | 1 | 500 | 508 |  | 1 | **5.3** / 1.5 / 2.0 | 475 | 682 / 594 / 622 | 509 | 512 |
| 128 KiB | 1 | 2,000 | 2,018 |  | 1 | 1.1 / 1.5 / 3.1 | 1,998 | 3,002 / 3,003 / 3,009 | 2,033 | 2,020 |
| 128 KiB | 128 | 0 | 17 | yes | 39 | 12 / 13 / 14 | 63 | 23 / 20 / **36** | 12 | 68 |
| 128 KiB | 128 | 50 | 55 |  | 128 | 2.1 / 3.6 / 4.1 | 60 | **81** / **88** / **85** | 19 | 70 |
| 128 KiB | 128 | 500 | 508 |  | 128 | **10** / 1.4 / 1.9 | 531 | 661 / 644 / 654 | 455 | 570 |
| 128 KiB | 128 | 2,000 | 2,021 |  | 128 | 1.6 / 1.2 / 1.3 | 2,022 | 3,005 / 3,012 / 3,009 | 1,961 | 2,067 |
| 128 KiB | 1,024 | 0 | 127 | yes | 867 | 10 / 12 / 11 | 429 | 63 / 61 / 63 | 12 | 434 |
| 128 KiB | 1,024 | 50 | 234 | yes | 364 | 9.7 / 9.7 / 9.6 | 281 | 184 / 176 / 149 | 17 | 299 |
| 128 KiB | 1,024 | 500 | 507 |  | 1,024 | 4.4 / **7.6** / 2.4 | 554 | **844** / **788** / **830** | 275 | 593 |
| 128 KiB | 1,024 | 2,000 | 2,087 |  | 1,024 | 1.3 / 1.4 / 1.6 | 2,062 | 3,033 / 3,069 / 3,059 | 1,670 | 2,173 |

- **Pause misses.** Each is one run of three, and five are in the cells of 500 ms, which run side by side. They were not traced. On a second machine, three runs of
  those six cells and of the first row had a p99 of at most 3.2 ms.
- **I/O stall misses without added latency.** The target allows only 0.4 to 17 ms over the control run in these cells, and the misses are at most 10 ms.
- **I/O stall misses at 50 and 500 ms.** A carried request takes a second round trip, as the next section explains.
- **Throttling.** Only cells of 128 KiB were throttled: 83 to 100 of the 100 handoffs at depth 128 without latency and at depth 1,024 with 0 or 50 ms,
  and up to 25 at depth 1,024 with 500 ms.

## Reading the I/O stall

A carried request starts again on the destination. A handoff's stall is therefore the time since the last completion, plus the pause, plus one round trip.
Draining lets the old requests finish instead, so on uniformly slow storage it has the shorter I/O stall, and stops the whole guest for it.

A replay also makes a closed loop complete all its requests together for some seconds, and the sweep moves each VM again within a few round trips. The time since
the last completion then approaches a whole round trip, which it does not in a control run with a deep queue.

## Method

```sh
make bench-sweep    # about 30 minutes on 32 CPUs
make bench-sweep SWEEP_FLAGS='-passes control,drainless -cells 50ms-4KiB'
```

Each of the 24 cells is a benchmark scenario of 100 handoffs: four VMs, each alone on a host, move at once, 25 times. A VM keeps its
depth full with half reads and half writes (Zipf 0.7 over 256 MiB), and dirties 4 MiB/s besides. Its memory is 16 MiB plus a third more than its buffers.
There are eight hosts and five store nodes, all real processes, with default settings and the store on tmpfs. Every run's history is checked.

The six cells of 500 ms run side by side, as do those of 2 s, because they mostly wait. They therefore disturb each other. The other cells run alone.

| Term | Definition |
|---|---|
| Round trip | The median request latency of the cell's control run, which has the load and no wave. |
| Saturated | The round trip is over 1.25 times that of the cell with depth 1: requests queue for the store, or for the CPUs that it shares. |
| Pause target | p99 at most 5 ms, or under 50 ms in a saturated cell. |
| I/O stall target | p99 at most one round trip above the control run's. A control run lasts 6 s, or 18 s at a latency of 2 s. |

| Flag | Default | Meaning |
|---|---|---|
| `-passes` | `control,drainless,drainless,drainless,drain` | The mode of each pass over the cells. Empty only prints and plots an existing `sweep.csv`. |
| `-cells` | all | A regular expression on names such as `depth128-50ms-4KiB`. Saturation needs the control run at depth 1. |
| `-handoffs` | 100 | Least number per run. |
| `-seed` | 1 | Of the first pass. Each further pass takes the next. |
| `-directory` | `bin/sweep` | Receives `sweep.csv`, `sweep.svg`, and each run's scenario, report and log. |
| `-store-directory` | `/dev/shm` | For the store nodes' files. |
| `-binary` | `bin/drainless` | |

The table goes to standard output. The exit code is 1 if a run was invalid or had a violation or an I/O error, and does not depend on the targets.
