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
The waves took 1.3 to 1.5 times the limit at each percentile. A host's last guest resumed, and held its disks, within 20 ms of the end of its pre-copy.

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
