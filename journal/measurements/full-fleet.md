# The controllers with the real fleet's disks

40,000 hosts, 1.2 million disks with 7.1 million segments, and 5,000 store nodes, all simulated. Every VM's records are seeded as if it had been stopped once.

## Each change by itself

These are single runs of `BenchmarkTakeover`, the core alone, on 24 shared cores at a load average of 20 to 70.

| Change | Before | After |
|---|---|---|
| Indexing in parallel, with the collector paused | 10.3 s | 1.7 s |
| The plan for all hosts searches on a clone | The leader's lock is held for the whole plan, and 15 s end its term | 3.1 s with the lock, 9.2 s without |
| Disk records are compressed | 2,037 MiB of records | 1,324 MiB |

**Indexing.** The budget is 5 s less 1.5 s to detect the death and about 1 s for the first Hellos. The sequential load took 1.2 µs for each segment, nearly all in two cache misses: the map from its record to its group, and that group's list. The segments are now dealt to the processors by the address of their record, so each processor has a small map, and only the 260,000 groups are linked one by one. The longest sequential parts left are the VMs' registration, 0.8 s, and those groups, 0.6 s. Indexes that followers keep current would remove both, at the cost of a second way to apply every record.

**etcd.** The guess was that 2.0 GiB of records would fit 3 GiB. etcd reached its default quota of 2 GiB with 58% of them, since only two values of 1.7 KB fit a page. That run was lost: the benchmark's seeder had not set the controllers' quota, and retried until its timeout.

**Old configurations.** A new leader signed, for each host, every configuration that had ever changed. Reading the code found that, since the seeded segments all have version 1. In a fleet that has been rebalanced it would be 7.1 million signatures, or about three minutes under the lock. They are now limited to 4,000 a second. That case has only a test, and no run at the full size.

## On real controllers

The [figures](published-fleet.md#figures) are of the third run. The bound of 768 MiB on a controller's garbage was not measured by itself.

- **The second run never connected its store nodes.** The simulator builds one Hello at a time, in 5 ms, so 5,000 exceeded the silence timeout and dialled again for ever. A run at a tenth cannot show that.
- **After five minutes 4,374 of them counted as dead**, the leader split nearly every shared group, and lost its term. A group without a quorum now stays shared.
- **`cluster status` is slow while features are off**, since it scans all nodes for each. That run's seeded nodes had none, and polling it took half of the leader's time. A rolling upgrade of 40,000 hosts would meet this. It is not fixed.

## The question for a machine of its own

Does the full fleet finish its wave, its rebuild and its ten minutes, and what does the leader wait for meanwhile? The run needs 32 cores for 30 minutes, and on a shared machine the simulated hosts miss their heartbeats. One machine of 32 cores and 64 GiB is the smallest that can answer.

## Three complete runs

Each is one run of `fleetbench` with CPU profiles, on a virtual machine with 32 AMD EPYC vCPUs and 62 GiB that ran nothing else. Real: 5 controllers with etcd on one disk,
6 hosts, 12 guests and 3 store nodes. All else is simulated. Reboots, pre-copies, copies and the health period are divided by the time scale, and "minutes" are multiplied by it,
so **each delay of the controllers counts 10 or 5 times**. No run was in real time. A first try ran out of memory, because the seeder kept 20 GiB of garbage.

| | Target | A: 1f105c2 | B: changes 1 to 7 | C: 3bca65e |
|---|---|---|---|---|
| Time scale | | 10 | 10 | 5 |
| The wave of 3,001 hosts and 45,002 migrations, in minutes | 60 | **83.4** | **76.4** | 53.3 |
| Hosts per stage | | 30, 101, 470, 2,395, 5 | 30, 101, 470, 2,170, 230 | 30, 111, 560, 2,300 |
| Rebuild of a rack with 358 TB, in minutes | 60 | **65.8** | 49.3 | 39.2 |
| From each kill to the next pre-copy, in s | 5 | none due, **5.8** | 4.9, **5.1** | **5.7, 5.6** |
| Of which indexing | | 2.9, 3.1 | 2.6, 2.6 | 3.0, 2.8 |
| Until every store node has reported, in s | | about 64, 62 | 44, 53 | 40, about 120 |
| Peak memory of a leader, in MiB | 8,192 | **8,302** | **8,445** | 7,866 |
| etcd's file, in MiB | 3,072 | 3,012 | **3,086** | 3,058 |
| `wave plan` for all hosts, in s | 60 | 13.6 | not run | 15.4 |
| Migrations in the slowest of ten minutes, at a time scale of 10 | 2,500 | 6,574 | 6,602 of two | 6,276 |
| Pages of seven lists meanwhile: medians, in ms | | 28 to 78 | 27 to 89 | 24 to 97 |
| The slowest page, and those over 200 ms | 200 | **427; 18 of 2,707** | **584; 11 of 497** | **461; 31 of 2,471** |
| The most hosts and peers of a store node | 5,000 | 2,574 | 2,604 | 2,575 |
| Failed attempts, lost or duplicated VMs, violations | 0 | 0 | 0 | 0 |

C is not comparable with the others in minutes: its time scale is lower, and its simulated hosts return from a reboot without a backoff, which had added up to 4 minutes to a stage's last hosts.
From B on the first kill comes earlier, since in A it fell between two stages. After C's second kill the simulator spent 72% of its CPU time collecting garbage, and 840 store nodes
reconnected a minute late, probably for that reason. The leader counted their segments as degraded meanwhile.

## Where the wave's time goes

Run C took **53.3 minutes, beside a limit of 38**. The limit is that of the default policy with an instant controller: 0.9 for the first drain, three stages of 9 (reboot 5, health check 2, proof 2),
3.2 for the last stage's 34,500 pre-copies of 11 s in 2,000 slots, and its 7 of reboot and check. The kills were at 21.5 and 37.4, and the rack was lost just before the first.

The minute at which 50%, 90% and all of a stage's hosts had ended each phase:

| Phase | Stage 1 | Stage 2 | Stage 3 | Stage 4 |
|---|---|---|---|---|
| Queued | 0, 0, 0 | 10.2, 11.2, 11.4 | 20.7, 21.5, 24.0 | 34.6, 37.3, 38.4 |
| Waiting for a slot | 0, 0, 0 | 10.2, 11.2, 11.4 | 20.7, 22.6, 24.1 | 36.3, 40.3, 41.4 |
| Migrating | 1.0, 1.8, 3.2 | 11.5, 12.3, 13.6 | 22.9, 24.3, 28.8 | 39.5, 42.2, 46.2 |
| Waiting to be reported safe | 1.0, 1.8, 3.2 | 11.5, 12.3, 13.6 | 24.0, 24.3, 28.8 | 40.7, 42.2, 46.2 |
| Reboot and health check | 8.0, 8.8, 10.2 | 18.5, 19.4, 20.6 | 31.4, 31.5, 36.2 | 48.0, 49.6, 53.3 |

The mean minutes in each phase of the first 90% to finish, and those of the last host:

| Phase | It waits for | Stage 1 | Stage 2 | Stage 3 | Stage 4 |
|---|---|---|---|---|---|
| Queued, in service | The proofs of the earlier stages | 0, 0 | 10.4, 11.2 | 20.9, 24.0 | 35.0, 37.3 |
| Waiting for a slot | The 2,000 open attempts | 0, 0 | 0, 0 | 0.1, 0 | 1.3, 3.5 |
| Migrating | Pre-copies and the leader | 0.9, 3.2 | 0.9, 2.4 | 1.8, 4.8 | 2.2, 5.4 |
| Waiting to be reported safe | The last proofs, and every patched host's Hello | 0, 0 | 0.3, 0 | 1.3, 0 | 0.4, 0 |
| Reboot and health check | The machine, and the health period | 6.8, 7.0 | 7.0, 7.0 | 7.3, 7.4 | 7.4, 7.0 |
| VMs of the last host, of a mean of 15 | | 25 | 23 | 15 | 21 |

Hosts mostly wait for the policy. A pre-copy ran for only 40% of an attempt's time. The rest was the leader's backlog in the last two stages and the failovers, counted five times.
The last hosts were last because their drains took 2.5 to 3.5 times the mean: three had more VMs, and that of stage 3 was admitted last and drained beside the rebuild.
Transfers are only events here, so no share of sending or disk time was measured.

## What the profiles showed

In A's 40 s after a failover the leader held its lock for 32 s, and the collector took 60% of its CPU time. Beside the rebuild, signing was 39% of the time under the lock.
The changes were not timed one by one. Each figure is that change's own part of a profile or of the result.

| | Change | Before | After |
|---|---|---|---|
| 1 | Gateways pack steady reports into three words | 5 GB of messages to decode; 3.8 s of the lock for Hellos | 2.1 s |
| 2 | An unshared group keeps its last token | Signing for store nodes: 9.0 s of 40 | About 4 s of another 40 |
| 3 | A heartbeat leaves the order of the stores alone | 14% of the lock in a steady wave | Not in the profile's top entries |
| 4 | No patched host is moved to another gateway | After a failover the leader moved 100 hosts a second for over a minute, and a wave releases nothing while a patched one is away | Not measured by itself |
| 5 | A copyset gets a target for each 256 GiB | The last 434 segments took 100 s | With 1 to 4, 66 minutes become 49. It has no test of its own. |
| 6 | A page examines at most 50,000 items | The median for lost VMs: 46 ms | 28 ms |
| 7 | A stage takes a remainder of a tenth | A fifth stage of 5 hosts took 7 minutes | **It failed:** stragglers made stage 4 smaller, and 230 remained |
| 8 | The same with a fifth | | C had four stages, but its fourth needed no remainder |
| 9 | The leader keeps 2,000 streams, and gateways keep reports in a sorted slice | A peak of 8,445 MiB | 7,866 MiB |
| 10 | More of the indexing runs in parallel | 2.9 s beside a wave, 2.2 s idle | 2.6 and 1.9 s in B. **C's further steps gained nothing:** 2.9 and 2.0 s |

A segment whose store node has yet to report now shows as unreported, not as degraded or waiting. The API's count of degraded segments still includes it, so that a script which waits for zero stays safe.

## What stands in the way

**The failover.** The limit is about 2 s: 1.5 s to detect the death, a claim, the first Hellos and one commit. Indexing adds 2.8 to 3.0 s. It is 11 CPU-s, which would be 0.9 s on the controller's 12 processors,
but about 1.5 s are on the loader's own goroutine, and the controller serves 9,000 streams meanwhile. `buildGroups` is 5.7 CPU-s, probably because its parts write to adjacent entries of each disk's slices.
Two rounds of parallel work did not close the gap. Next, let followers keep the segments' index, or build it after the first migrations have started.

**The slowest pages.** The limit is the page's own 1 to 50 ms and one commit. Of the time of C's 24 list calls that took over 200 ms in the leader, 2% was the wait for the lock, 12% the page, and **86% the wait for
the commit and its witness**, which proves that the leader is current. 856 commits took over 60 ms and one 472 ms, with five members on one disk and a load average of 50. A command that calls nothing took up to 465 ms.
The leader's collector ran 56 times for 1.4 s, and took 40% of its CPU time. Neither changes 3 and 6 nor change 9 lowered the maximum. Next, run each controller on its own machine, and answer reads after etcd's read index instead of a write.

**The store nodes' reports** take 40 s or more because they come last, behind the hosts' Hellos, the wave and the rebuild, on one lock that is 85% busy. Their own work is about 5 s.

**Also open.** etcd's file is within 1% of its target, and B exceeded it. The plan for all hosts holds the lock for 3 s. `vm show` took up to 1.8 s.
