# Published figures: the fleet benchmark and 45,000 handoffs

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones.

## The fleet benchmark

```sh
make bench-fleet                              # 40,000 hosts: over 35 minutes, 32 cores and 60 GB
make bench-fleet FLEET_FLAGS="-hosts 4000"    # everything at a tenth
```

It fails if a figure misses its target. The simulated hosts share the machine with the controllers, and with too few CPUs they miss their heartbeats and reconnect in a loop.

| | |
|---|---|
| Real | 5 controllers with embedded etcd on disk, 6 hosts, 12 guests with recorded I/O, 3 store nodes, and the CLI. |
| Simulated | 40,000 hosts in 1,000 racks, with 5 to 25 VMs of 2 to 32 GiB each, 600,000 in all, and 5,000 store nodes in 250 racks. One VM per host is in a group of three. Each VM has two disks of 100 GiB to 4 TiB, or one of `-disk-mib`, placed by the controller's code. The records are those after one stop of every VM. The replicas hold no data: each reports 4.2 GB, which fills the nodes to 60%, and a node rebuilds 256 MiB/s. |

Each simulated node has its own certificate and gRPC stream over mutual TLS, and sends a heartbeat every second. 32 processes, each with its own loopback address, hold the hosts' streams. One more runs the agent's real handoff state machine for all of them, so it sees any VM that runs twice. Their memory transfers and links to each other are only events, and they check a grant's fields but not its signature. The real hosts are in another pool, so no VM moves between the two kinds. The initial records are written straight to etcd.

Each wave has 3,000 simulated hosts and a real one. The first three measure the controller, with `--max-hosts 3001 --first-stage 3001 --concurrency 2000 --max-per-source 8 --health-period 1s`, and defaults otherwise. Every host is powered off as soon as it can be claimed, and a simulated one boots in 1 s. Uneven pre-copy times are log-normal, with a median of 2 s, a sigma of 0.7 and at most 16 s. That is shorter than real ones for such VMs, so the controller's own delays weigh more.

The others have the default policy, five-minute reboots, and pre-copies at the 3.6 GiB/s of a full host, which four share. Those times, the rebuilds and the health period are divided by `-time-scale`, 10 by default, so the controller's own delays count ten times.

| `-steps` | What runs |
|---|---|
| `plan` | `wave plan`, for one wave and for all hosts. |
| `failover`, `instant`, `uneven` | The first three waves: with two kills of the leader, with instant handoffs, and with timed queries. |
| `reconnect` | All hosts reconnect at once. |
| `node` | A store node is lost and rebuilt. |
| `rack` | A wave during which a rack of store nodes is lost and the leader is killed twice. |
| `crash` | Two waves in which every patched host, or one in ten, crashes 60 s after its first VM arrives. At most 5% of the hosts may be patched. |
| `sustain` | The first `-sustain-time` (10 minutes) of a wave over all hosts, a hundredth at a time, with timed queries. |

### Figures

One run of `-steps plan,rack` at commit `d604b03`, with CPU profiling, on a virtual machine with 32 AMD EPYC cores whose memory had been written beforehand. The simulated fleet kept its load average near 50. **The run was stopped after 12 minutes, before its wave and its final checks had ended.** The other steps have not run at this size with these disks.

| | Target | Result |
|---|---|---|
| The leader's anonymous memory, before the wave | 8 GiB | 7.2 GiB |
| etcd's database file, before the wave | 3 GiB | 2.1 GiB |
| `wave plan`, whole command | 10 s | 2.5 s |
| The same for all 40,000 hosts | 60 s | 16.2 s, which delayed another call by 1.9 s |
| *The wave of `rack`, with the times unscaled* | | |
| Until all 45,002 migrations had completed | | At most 44 minutes |
| Until every host is back | 60 minutes | Unknown: 1,441 of 3,001 were at the stop |
| Rebuild of 20 store nodes with 358 TB | 60 minutes | Unknown: over a fifth remained after 49 minutes |
| *In real time* | | |
| Migrations a minute, over 2.7 minutes with one failover | 2,500 for ten minutes | 13,000 |
| From each kill of the leader to the next API answer | 5 s to the next pre-copy | 4.8, 4.8 s, of which indexing took 3.2 |
| Until the new leader has every store node's report | | 70 to 80 s, in which segments count as degraded |

Smaller fleets ran to their end on a busy machine, once each, with three controllers and no VM lost by a wave or run twice:

| Hosts | Result |
|---|---|
| 2,500, which is one cell | A lost store node with 18 TB is rebuilt in 23 minutes. The most hosts and peers of one node are 2,638. |
| 4,200 | The slowest page of any list takes 100 ms. |
| 10,000 | Pre-copies resume 3.7 and **5.7** s after the two kills. The most hosts and peers of one node are 2,613. |

## 45,000 real handoffs

```sh
drainless bench scenarios/wave.yaml --store-directory /dev/shm --html wave.html    # about 14 minutes and 60 GB
```

The scenario moves 210 guests between 14 hosts for 215 rounds, with 6 store nodes and 3 controllers. All are real processes. Each guest keeps 1,024 requests pending on storage with a latency of 1.5 s. This is one run of ef61150 on 32 AMD EPYC cores, with the store on tmpfs.

| | Target | Result |
|---|---|---|
| Handoffs | | 45,045 completed, none failed |
| Requests carried | | 1,024 in every pause, 46 million in all |
| Duration | 1,800 s | 810 s |
| Pause: p50, p99, maximum | p99 25 ms | 0.80, 4.7, 19.7 ms |
| Violations and I/O errors, in 91.1 million requests | 0 | 0 |

| Peak in each quarter of the run, summed over the role | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Hosts: anonymous memory, MiB | 1,870 | 1,876 | 1,938 | 1,908 |
| Hosts: descriptors | 10,794 | 10,794 | 10,794 | 10,794 |
| Store nodes: anonymous memory, MiB | 3,559 | 3,897 | 4,039 | 4,080 |
| Store nodes: descriptors | 3,840 | 4,419 | 4,563 | 4,597 |
| Store nodes: files, MiB | 29,136 | 33,768 | 34,920 | 35,192 |
| Controllers: anonymous memory, MiB | 160 | 178 | 181 | 181 |
| Controllers: descriptors | 118 | 118 | 118 | 118 |
| Controllers: files, MiB | 95 | 112 | 117 | 122 |

The disks start empty, so the store grows until they are written, and levels off at 1.75 times their 20,160 MiB of replicas. Its memory and descriptors follow its log files. The controllers' files gain the compressed record of each attempt, up to `--migration-history`.

## Tests and figures

```sh
go test ./internal/controller/... ./test/ownership
go test ./test/randomized -seeds 50 -parallel 4
go test ./internal/controller/core/{,wave,segments} -run RandomFaults -seeds 3000
go test ./internal/controller/core -run '^$' -bench Takeover -benchtime 1x
```

The core's tests run it against simulated hosts that execute the agent's real handoff state machine. They crash the controller after each step of every operation, and inject seeded faults. The daemon's tests kill, freeze, wipe and roll back real controller processes.

`test/randomized` runs two operators' random commands against real processes for 15 s per seed, with signals to those commands, hooks that reboot late, and crashes, freezes and power losses. It compares what the controller reports with the guests' processes and records, and requires that every command ends. A seed fixes the draws, not the timing.

These figures are single runs on 24 Intel Xeon cores that other work kept fully loaded. All hosts and store nodes are simulated. Patch waves has those of 40,000 hosts on real sockets.

| `Takeover`: the core alone | 40,000 hosts, 5,000 store nodes, 1.2 million disks that have been stopped once |
|---|---|
| Segments | 7.1 million |
| Indexing | 1.7 s |
| Live heap | 4,581 MiB |
| Encoded records | 1,324 MiB |
| The most replicas and copysets of one store node | 4,280 and 100 |
| The largest share of a node's data in one copyset | 1.3% |
