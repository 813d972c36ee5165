# Where the time goes

The main job is to empty hosts. Its full size, 3,000 hosts with about 480 GiB each, was not available. This is the largest real run:
`scenarios/machines/evacuation.yaml` empties 134 hosts at once, with 2,010 stand-in guests and 509 GiB, on 284 virtual machines that share their CPUs with other tenants.
Each host has its own machine of 2 cores, and all traffic goes through software tunnels on those cores. One machine could not show this, since its agents share no link.
[The full fleet](full-fleet.md) has the same breakdown for 3,000 simulated hosts, and [the storm](../decisions/storm-on-separate-machines.md) that of 2,010 simultaneous pauses.

One run, of commit b14c0ff with the last round of f28d16f. It was valid, with no violation in 7.9 million requests, and 3 of 2,013 attempts rolled back.

| | Half of the hosts | 90% | The last |
|---|---|---|---|
| **Empty after (s)** | **30.7** | **49.5** | **147.2** |
| The limit (s): a host's 3,892 MiB over that percentile's link | 20.6 | 38.5 | 78 |
| Time over the limit | 1.5 | 1.3 | 1.9 |
| Its last VM's attempt began (s) | 26.2 | 30.8 | 37.8 |
| That VM's pre-copy ended (s) | 30.58 | 49.49 | 147.17 |
| It resumed (s) | 30.59 | 49.49 | 147.19 |
| Its disks were held (s) | 30.67 | 49.52 | 147.21 |

The links are those that `iperf3 -P 4` measured from every source at once, for 8 s, just before the run: 189, 101 and 50 MiB/s. It had no TLS and allocated no memory.
**The long tail is 98 s, two thirds of the wave.**

| Single requests (ms) | Typical | Slowest 1% |
|---|---|---|
| Guest pause | 8.6 | 68 |
| Of which: stop, load, commit | 0.2, 3.8, 4.0 | 5.9, 39, 34 |
| I/O stall of an attempt | 87 | 324 |
| Disk request | 14 | 208 |
| Disk request of a VM that was not migrating | 14 | 211 |

| CPU time until 90% were empty (%) | User | Kernel, with the tunnel's sockets | Waiting for a disk | Waiting for the hypervisor | Idle | MiB/s sent, received |
|---|---|---|---|---|---|---|
| Sources, each until it was empty | 13 | 27 | 0 | 18 | 42 | 116, not counted |
| Sources | 9 | 18 | 0 | 12 | 60 | 78, 0 |
| Destinations | 9 | 34 | 0 | 11 | 46 | 2, 77 |
| Store nodes, on tmpfs | 11 | 23 | 0 | 24 | 42 | 16, 37 |
| Controllers | 7 | 12 | 0 | 11 | 70 | 1, 1 |

A source had an attempt open for 98% of its time, so its idle time is spent waiting for its link or its destinations, and not for the controller.

| The last hosts | Empty (s) | MiB sent | MiB/s | Waiting for the hypervisor (%) | Failed attempts |
|---|---|---|---|---|---|
| 33 | 147 | 4,376 | 49 | 52 | 0 |
| 20 | 124 | 4,063 | 51 | 46 | 0 |
| 36 | 123 | 4,191 | 34 | 70 | 0 |
| 39 | 110 | 4,076 | 45 | 66 | 0 |
| 47 | 107 | 4,217 | 45 | 56 | 0 |
| 63 | 93 | 4,066 | 49 | 63 | 0 |

**They were last because their machines were slower.** They had at most 12% more to send, and no fault. Rates and shares are of the first 49.5 s.

## What stands in the way

- A source's memory can leave only through that source, so its work cannot be spread, moved or repeated. The scheduler already gave these hosts all 15 attempts by second 31.
- That has a cost: their small VMs finished the first round in 3 to 30 s and then waited up to 110 s behind the large ones. A wave's `--max-per-source` prevents it; a plain drain has no such cap.
- **64,452 of 5.9 million requests took over 200 ms.** Bystanders were as slow as migrating VMs, and the store's machines waited a quarter of the time for their hypervisor. There was no control run, so the wave's own share is not known.
- On an idle machine the limit is CPU time instead: [memory transfer](../decisions/memory-transfer.md) and [QEMU's multifd](../decisions/qemu-multifd.md) have those rooflines.

## Repeating it

Run `tools/sample-machine.py INTERFACE 500 >ADDRESS.jsonl` on each machine beside `drainless bench --machines ... --report report.json`, and then `tools/time-breakdown.py report.json '{}.jsonl'`.
