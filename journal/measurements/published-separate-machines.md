# Published figures: separate machines

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones.

These figures are from commit `ef61150`, with every node and guest a real process and TLS on. The
machines were virtual (AMD EPYC, Linux 7.3, ext4, 4 GiB of memory per core), and shared their physical
CPUs with other tenants. **All traffic went through software tunnels that use the machines' own cores**,
so it was slower than on a real network: the median round trip between hosts was 2 to 3 ms, and one
TCP stream between 2-core machines carried 0.38 to 1.68 Gbit/s (ten pairs, median 0.62). Machines of one size
can differ in speed by a factor of two.

## Storm with full queues

`scenarios/machines/storm-full.yaml` pauses 2,010 guests at one barrier, each with 1,024 requests in flight and a thin disk of 1 TiB.
A store node is down and the leader is killed. Unlike the other sections, this one is of commit `cc647390`. It ran twice on
150 machines: 134 of 4 cores with one source and one destination each, 12 store nodes of 8 cores, 3 controllers and the benchmark.

**Both runs miss the target of a pause p99 under 100 ms, and are invalid.** Both emptied all 134 sources, with no violation and no I/O error.

| Run | 1 | 2 |
|---|---|---|
| Pause p50, **p99** and maximum (ms) | 20, **148**, 428 | 21, **163**, 360 |
| Paused at once | 1,920 | 1,922 |
| Rolled back at the deadline of 80 ms, where 21 are permitted | 44 | 72 |
| Spread of all pause starts (ms) | 49 | 553 |
| Machines left out | None | The 13 with over 100 s of steal time in run 1 were replaced |

The long pauses were on machines that their hypervisor starved. In run 2, five machines had 169 to 261 s of steal time, against a median
of 34 s. The attempts that involved none of them had a p99 of 70 ms; that selection was made after the run.

## Storm with a mixed load

`scenarios/machines/storm.yaml` pauses 2,010 guests at one barrier. A store node is killed as the wave
starts, and the leader 2 s later, with the handoffs open. Both stay down to the end. It ran
six times on 150 machines: 134 of 4 cores with one source and one destination host each, 12 store
nodes and 3 controllers of 4 cores, and 8 cores for the benchmark. Each run had 2,010 handoffs open at once and
emptied all 134 sources, with no violation and no I/O error.

The agents of that commit staggered their pauses over 65 ms, which current ones do not, and at most 333 guests were paused at once.
The pause p99 was **32 to 39 ms**; the target is at most 50 ms. **Five of the six runs were invalid**, because all
pauses must begin within 100 ms, and one to three began later.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Valid | no | no | no | no | yes | no |
| Pause p50 (ms) | 7.3 | 7.0 | 7.6 | 7.1 | 6.7 | 6.2 |
| **Pause p99 (ms)** | **32.9** | **36.4** | **33.7** | **38.5** | **32.0** | **33.0** |
| Longest pause (ms) | 88 | 78 | 81 | 104 | 85 | 90 |
| Paused at once | 325 | 322 | 333 | 312 | 309 | 294 |
| Rolled back | 0 | 0 | 8 | 0 | 0 | 0 |
| Spread of all pause starts (ms) | 169 | 154 | 410 | 141 | 89 | 133 |
| Spread of the first 99.5% (ms) | 68 | 68 | 67 | 67 | 66 | 66 |
| Pauses that began after 100 ms | 2 | 1 | 3 | 3 | 0 | 1 |
| Round trip p99 (ms) | 6.8 | 6.7 | 7.3 | 6.6 | 6.6 | 6.0 |
| Memory sent (GiB) | 21.2 | 21.9 | 22.8 | 21.3 | 21.7 | 20.8 |
| Length of the wave (s) | 10.3 | 12.5 | 18.6 | 10.6 | 12.3 | 8.5 |
| I/O stall p99 of the databases (ms) | 293 | 185 | 217 | 145 | 150 | 147 |

Every late guest was a database. That fits a known limit: on a saturated link, a guest whose burst needs one
more pre-copy round pauses over 100 ms late. The results depend on the set of machines, as the
journal shows.

The machines were prepared in two ways:

- **Two were left out**, of 152, before the first run, because they stalled for 97 and 100 ms in 3 s of full CPU
  load. A machine takes part in 1.5% of the handoffs, so a single starved one sets the p99.
- **The clocks were synchronized**, and stayed within 5 ms of the benchmark's. A barrier tolerates a host whose clock is
  behind the leader's, or at most 10 ms ahead. A host that is further ahead, by up to 5 s, pauses earlier by the excess.

## Store scaling

`store-3.yaml` and `store-12.yaml` ran alternately, with `--control --duration 10s`. In both, 96 guests on 24
hosts keep 12,288 skewed 4 KiB writes pending. Each node has a machine of 4 cores, and the store is on
disk. All runs were valid with no violation.

| Store nodes | Writes per second, three runs | Median latency | Cores per store node | Cores per host |
|---|---|---|---|---|
| 3 | 97,030; 100,606; 99,218 | 117 to 125 ms | 1.3 | 0.12 |
| 12 | 339,192; 347,880; 342,363 | 32 to 33 ms | 1.3 | 0.38 |

The worst run with 12 nodes has **3.4 times** the throughput of the best with 3; the target is 3. Each store
machine took 2.8 to 3.3 Gbit/s of writes, so its link was probably the limit, and the slowest of three limits every write.
No machine was left out, although one host and one store node of both scenarios stalled for 100 ms under full CPU load.

## A wave with power loss

`power-loss.yaml` ran 100 guests on 10 hosts, with 3 controllers and 5 store nodes, each node on a machine of 2
cores. Two waves of `drainless wave start --max-hosts 1 --health-period 2s` took all the hosts through a reboot.

A client on each source waited for the controller to report it safe. **The machine lost power 58 to 104 ms later**,
which was the delay of the power control. In the second wave the client also stopped the agent with SIGSTOP,
within about 0.1 ms. A power loss killed all the machine's programs without closing their connections, and dropped the
unsynced writes of its data disk; its kernel stayed up.

| Power losses | Handoffs | Guests lost | Requests checked | Violations, I/O errors | Pause p50 / p99 / max (ms) |
|---|---|---|---|---|---|
| 20 | 223 completed, 2 rolled back | 0 | 1,277,878 | 0, 0 | 6.5 / 59 / 81 |

The three longest pauses, both rollbacks among them, were in one drain, during which the source's round trip rose to 80 ms.

## Unattended waves

`patch-wave.yaml` ran once, with 200 guests on 20 hosts, 3 controllers and 5 store nodes, each node on a machine of 2
cores. The benchmark kills each safe host's processes, and the leader once. The run was valid.

| Hosts emptied | Handoffs | Guests lost | Requests checked | Violations, I/O errors | Pause p50 / p99 / max (ms) |
|---|---|---|---|---|---|
| 60 of 60, in 72 s | 745, none failed | 0 | 621,918 | 0, 0 | 6.1 / 22 / 32 |

## Faults during a wave

`faults.yaml` ran once on 14 machines of 2 cores: 5 hosts, 5 store nodes, 3 controllers and the benchmark. In
398 s it emptied 90 of 90 hosts with 676 handoffs and no rollback. The checker found no violation and no I/O
error in 2.71 million requests, and the replicas rejected 21,739 stale writes. Over all pauses, p50 was 7.0 ms,
p99 36 ms and the maximum 57 ms.

Every fault fell inside the wave. A partition lasted 9 s.

| Fault | Result |
|---|---|
| Two hosts from the other three, then one way | Attempts took up to 9 s, and all completed. |
| Two hosts from all store nodes, then one way | Two attempts were refused for lack of a quorum. The others completed, within 10 s. |
| One store node from every other node, then one way | All 44 attempts completed, within 2 s. |
| Each controller from everything, then one way | All attempts completed, within 7 s. |
| Power loss of a host, three times | One host had 8 guests, which were cold-started with all their saved writes; four attempts from it were abandoned. The other two hosts had no guests. |
| Power loss of one store node, then of all five | They restarted from what they had synced. All attempts completed, within 7 s. |
| One store disk limited to 50 operations/s for 15 s | No attempt failed. |
| A store machine destroyed and replaced by an empty one | It rebuilt its 36 segments in 31 s. |
| Six clocks stepped by -1 h to +10 min, for the last 145 s | The wave continued, and no attempt failed. |

## Deployment and runbook

deployment.md was followed on three machines, two with the Debian package and one with the tarball. A
fourth joined as a store node and host, and the operator had a fifth. systemd 252 ran as PID 1 of a namespace on each of
the four, and killing it stood in for a power-off. A wave over all four hosts finished, and these procedures of the
runbook worked as written. No history was checked; the guests' counters showed no failed request.

| Procedure | Case |
|---|---|
| A paused VM | The destination was killed before Commit and rebooted: `in_doubt`, `unresolvable`, then a restart. |
| A dead host | Confirmed down, and its VM started on another host. |
| A lost or failing store node | Removed while down, removed while running, and restarted with an empty disk. |
| Lost controller state | One controller rejoined with an empty disk. All three were restored from a backup, twice; VMs that had moved since were found, and a newer one was adopted. |

## Repeating the runs

Copy `bin/`, the scenario and one certificate authority to every machine, and run the same command on each
with its own `--machine-index`. benchmark.md has the details.

```
drainless pki init --authority-directory ca
drainless bench scenarios/machines/faults.yaml --external-faults --authority-directory ca \
    --machines b=none,c0=controller,c1=controller,c2=controller,s0=store,...,h0=host,... \
    --machine-index N --store-directory /data --history /history --report report.json
```

Only `faults.yaml` and `power-loss.yaml` need `--external-faults`. These are equivalents of their faults with
standard tools, for machines that you can afford to break:

| Fault | How |
|---|---|
| Partition | `iptables -A INPUT -s PEER -j DROP`, on both machines or on one; `-D` heals it. |
| Power loss | `virsh destroy` and `virsh start` of the machine, then the same `drainless bench` command. `--history` must be on storage that keeps unsynced writes, such as a virtiofs share. |
| Destroyed store node | The same, with an empty `--store-directory`. `drainless store list` shows the rebuild. |
| Slow disk | `virsh blkdeviotune MACHINE DISK --total-iops-sec 50` |
| Clock skew | `date -s '-3600 seconds'`, with time synchronization off. |

`patch-wave.yaml` needs none of them: there the benchmark itself kills each safe host's processes.
