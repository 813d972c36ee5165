# Seven snapshots for each of 600,000 VMs

## Problem

The limit was 1,000,000 snapshots with 4,000,000 segments, and had not been run. The fleet needs 4.2 million with 50 million segments, which 21 million replicas report, and a leader of at most 16 GiB.

## Memory

`BenchmarkTakeover` measures the live heap of the core alone. "Before" with snapshots is ten times a run at 4,000 hosts. Each figure is one run.

| At 40,000 hosts | Without snapshots, before | With, before | With, after | Per snapshot, before and after |
|---|---|---|---|---|
| Leader | 4,732 MiB | 22,100 MiB | 7,389 MiB | 4,330 and 660 bytes |
| Follower | 3,038 MiB | 4,820 MiB | 6,310 MiB, with all [indexes](follower-indexes.md) | |
| Records | 1,333 MiB | 2,027 MiB | 2,027 MiB | 173 bytes |
| etcd's file, on real controllers | 2,124 MiB | | 3,467 MiB | 335 bytes |

The changes were not measured one by one. By their sizes:

| Change | Saves per snapshot |
|---|---|
| A disk's reports are varints in one slice, with one table of cuts | About 3,300 bytes |
| The snapshots of a VM share their list of disks | 200 bytes |
| A session's end hides its reports, so no store needs a map of its replicas | 125 bytes, and a visit of each at a disconnection |
| No index by id | 30 bytes |

Digests of the lists, with sizes on request, were the earlier plan. They need a second protocol for unknown and deleted cuts, and the encoding was enough.
Dropping the index by cut was rejected: a known cut on another disk would be listed as unknown, and its deletion would destroy the snapshot.

## The reports after a failover

| Step | Under the leader's lock, for 21 million |
|---|---|
| Before | 250 s, from a tenth |
| Encoded, and no lookup of cuts that are known to be settled | 75 s. The guess was 10 s, but each report has five dependent cache misses. |
| Stored in parallel by disk | 66 CPU-s from a tenth, of which 2 s are sequential. On CPUs that others used, the wall time did not fall. |

Nodes also pack their reports into words, so that neither a gateway nor the leader allocates for each snapshot. That was not measured by itself.

## etcd

- A power cut and a confirmation grew the file from 88 to 255 MiB at 1,000 hosts. That would exceed 8 GiB at the limit, so the default quota is 16 GiB. No confirmation was run at the limit.
- A controller's load took 145 s, and its revision lasts 120 to 240 s. It now advances the revision from a watch.
- A backup [ended terms](../bugs/controller/backup-range-ends-term.md).

## At the limit

Both runs had three real controllers with etcd on tmpfs, on 20 CPUs of a machine that others kept at a load average of 70 to 190. Hosts and store nodes were simulated, except two and three.
The replicas of a simulated disk all report the same cuts. Both had 4,200,000 snapshots with 8,400,000 disks and 49.8 million segments, and refused one more, the second for the limit of a disk.

| `fleetbench -steps snapshots`, one run each | 40,000 hosts, 7 per VM | 8,750 hosts, 32 per VM |
|---|---|---|
| Connected hosts and store nodes | 6,000 and 5,000 | 2,000 and 1,093 |
| Ranges end at sampled keys | No | Yes |
| Peak memory of a leader, and the largest follower seen | 10.5 and 9.0 GiB | 6.1 and 4.8 GiB |
| etcd's file | 3.4 GiB | 1.8 GiB |
| From the controllers' start to a leader | About 200 s | About 90 s |
| A backup during the rotation | 204 s | 52 s |
| Terms that ended in it, and at other times | **2 and 2** | 0 and 0 |
| The slowest `cluster status` in it | 11 s | 3.2 s |
| From a kill to the next answer | 4.2 s | 2.0 s |
| To the reports of 500 sampled snapshots | Stopped for lack of time | 46 s |
| Rotated snapshots | 2,066 | 4,169 in 111 s. 27 creations were reported as not ready yet. |
| Ready with three replicas afterwards | Not checked | All, listed in 143 s |

In the first run the simulator's store nodes timed out behind each other's Hellos, until a packet filter paced their dials. The simulator now paces them itself.

## What stands in the way

- **The full fleet has no clean run.** The first lacked 34,000 hosts and the fix of the backup, and two of its terms ended for no known cause. The leader's collector and the machine's load are the suspects.
- **A backup must still end within 120 to 240 s.** That of 6 million records took 204 s, before its pages became five times as large.
- **A night's rotation would be slow.** At the 38 per second of the second run, 600,000 would take over four hours. That run had 87 clients, a backup and a failover, and its simulated nodes report only once a second.
