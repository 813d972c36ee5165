# What a wave adds on separate machines

**The question:** when 134 hosts are emptied at once, how many requests over 200 ms, and how much pause, does the wave itself add?
[The earlier run](time-breakdown.md) had 1.1% of its requests over 200 ms and no control run, so they could have been the machines'.
One machine cannot answer this: its agents share no link, and 2,010 guests with 509 GiB do not fit it.

The smallest cluster that answers it is that of `scenarios/machines/evacuation.yaml`: a machine for each of 268 hosts, 12 store nodes, 3 controllers and the benchmark. No machine is left out.
It is used twice, before the speed changes and after them, each time with control runs on the same machines.

## Before the speed changes

Commit c6eaa330, on one set of virtual machines that share their CPUs with other tenants. Every node and guest is a real process. A host has 2 cores, and all traffic goes through software tunnels on them, with a round trip of 2.5 ms.
The runs are in their order. All were valid, with no violation. The second wave kept its history, so its store nodes were test builds.

| | Control, 50 s | Wave 1 | Wave 2 | Control, 90 s |
|---|---|---|---|---|
| **Requests over 200 ms** | 0 of 2.0 million | **100** of 3.9 million | **353** of 4.4 million | 1 of 3.6 million |
| Request: typical, slowest 1%, longest (ms) | 3.6, 24, 191 | 4.6, 36, 401 | 5.4, 41, 486 | 4.1, 23, 206 |
| **Pause: typical, slowest 1%, longest (ms)** | | **6.7, 49, 110** | **8.0, 55, 182** | |
| Attempts that rolled back | | 6 | 3 | |
| Hosts empty: half, 90%, the last (s) | | 25.4, 37.5, 97.2 | 28.2, 42.9, 108.9 | |

The limit is a host's 3,892 MiB over its link: **19, 30 and 71 s**. The links carried 204, 130 and 55 MiB/s at those percentiles, with four plain TCP connections from every source at once, for 8 s.
The waves took 1.3 to 1.5 times that at each percentile, but the probe can understate a link, as the second set showed. A host's last guest resumed, and held its disks, within 20 ms of the end of its pre-copy.

| Wave 1: CPU time until 90% were empty (%) | User | Kernel | Waiting for a disk | Waiting for the hypervisor | Idle | MiB/s sent, received |
|---|---|---|---|---|---|---|
| Sources | 11 | 22 | 0 | 6 | 61 | 103, 0 |
| Destinations | 9 | 40 | 0 | 8 | 43 | 2, 102 |
| Store nodes | 12 | 24 | 0 | 10 | 54 | 12, 37 |
| Controllers | 8 | 12 | 0 | 1 | 79 | 1, 1 |

The six last hosts of wave 1 were slower machines: they waited 31 to 65% of the time for their hypervisor, and sent at most 5% more. Host 3 was last in both waves.

**The slow requests come at the start.** In a sample of about a tenth of wave 2's history, 31 of 38 requests over 200 ms, and 88% of those over 100 ms, were from the first second of the attempts.
For 300 ms, requests of nearly every source took over 100 ms. That is when the idle destinations first connect to the store nodes, whose CPUs were 40% idle.
These tunnels delay the first packet to a new peer, so this run cannot tell them from the product. Of the other 7, at least 6 were on machines that waited over half of that second for their hypervisor.

## After the speed changes

Commit 42708c02 alternated with 49cfade5 on a second set of such machines. The runs are in their order, and all were valid, with no violation. Each has 2.1 to 2.6 million requests.

| | Control | 49cfade5 | New | 49cfade5 | New | 49cfade5 | New | Control |
|---|---|---|---|---|---|---|---|---|
| **Requests over 200 ms** | 262 | 822 | **82** | 52 | **464** | 156 | **371** | 53 |
| Request: typical (ms) | 3.0 | 3.3 | 3.3 | 3.4 | 3.1 | 3.8 | 3.7 | 2.9 |
| Request: slowest 1% (ms) | 36 | 43 | 32 | 35 | 33 | 47 | 36 | 27 |
| **Pause: typical (ms)** | | 6.9 | **6.3** | 7.0 | **6.3** | 6.7 | **6.8** | |
| **Pause: slowest 1% (ms)** | | 50 | **44** | 52 | **52** | 56 | **53** | |
| Longest pause (ms) | | 170 | 80 | 152 | 86 | 113 | 96 | |
| Attempts that rolled back | | 3 | 5 | 0 | 7 | 1 | 5 | |
| Half of the hosts empty (s) | | 27.6 | 22.7 | 27.4 | 22.3 | 27.0 | 24.1 | |
| 90% empty (s) | | 33.7 | 28.8 | 33.2 | 29.9 | 32.0 | 30.8 | |
| The last empty (s) | | 61.9 | 52.2 | 53.3 | 57.9 | 54.1 | 64.1 | |

The probe's links carried 139, 108 and 58 MiB/s here, which would be limits of 28, 36 and 67 s. The waves beat that, so this probe, a Python program that ran once, understates the links, and is no limit.

| The worst new run: CPU time until 90% were empty (%) | User | Kernel | Waiting for a disk | Waiting for the hypervisor | Idle | MiB/s sent, received |
|---|---|---|---|---|---|---|
| Sources | 11 | 22 | 0 | 8 | 59 | 126, 0 |
| Destinations | 9 | 42 | 0 | 10 | 39 | 2, 125 |
| Store nodes | 9 | 22 | 0 | 15 | 54 | 11, 36 |
| Controllers | 8 | 12 | 0 | 5 | 75 | 1, 1 |

Host 68 was last in all six waves. It waited 52 to 63% of the time for its hypervisor, and the long tail of 23 to 33 s in the new runs is that machine's.

## The answer

- **Requests over 200 ms:** the wave adds at most about 400 of 2.4 million, or 0.02%. On the first set it added 100 to 350 to none. On the second, the controls' own spread of 53 to 262 is nearly as large as the difference.
  **These runs do not show that the changes reduce that count:** 82 to 464, against 52 to 822 for 49cfade5. They show a lower p99 in each pair.
- **Pause:** 6 to 7 ms, with a p99 of 44 to 53 ms. Two round trips of 2.5 ms are the limit. All of it is the wave's: a control run has no pause.
- Half of the hosts are empty 11 to 18% sooner. The last host is not.
- **More attempts roll back:** 5 to 7 of 2,010, against 0 to 3, each at the deadline of 80 ms. The first set had 3 and 6 at c6eaa330, so it may not be from these changes. It is not traced.

## What stands in the way

- The kernel takes 42% of a destination's CPUs and 22% of a source's, against 10% for user code. That includes the tunnels and, on a destination, the first use of each page. A hypervisor that withholds half of a machine's time decides the tail.
- A source's memory can leave only through that source, so a slow one's work cannot be spread or repeated.
