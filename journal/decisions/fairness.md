# Sharing queues among disks

All runs are `--control` for 3 to 6 s on real processes, with no violation, on 32 vCPUs that other work kept at a load average of 65 to 165.
They are single runs, and show where requests wait, not what an idle machine reaches. "Before" has the CPU weights unless stated.

## Problem

In `noisy-neighbour.yaml` a commit took 31 ms at the median and 207 ms at p99. Hosts already took turns among disks, but everything behind that
was first in, first out: up to 4 MiB in the send buffer and 32 in the receive buffer, a reader that blocked on the open commit or on 8 MiB of replies,
the same buffers on the way back, and one goroutine that copied a scan's data to its guest before it read the next reply.

## Options

| Option | Verdict |
|---|---|
| A window per disk on one connection | Not built. It must be small to keep the sockets empty, and 128 MiB for full queues over slow storage. A client cannot tell those two latencies apart. |
| Small socket buffers | Not built. They cap a link with a long round trip, and a commit still waits behind whole 1 MiB messages in each direction. |
| A second connection for bulk, and queues per disk on the node | Built |

| Step | Commit | Commit log p50, p99 (ms) | Bulk writes, reads (MiB/s) |
|---|---|---|---|
| Before, without the weights | | 124, 536 | 352, 890 |
| Node queues and bulk connection, without the weights | 8825d9f, 4775736 | 6.7, 28 | 451, 1,517 |
| Before | | 31, 207 | 850, 1,752 |
| Node queues and bulk connection (traced) | 5304f93 | 5.1, 28 | 793, 2,459 |
| Free processors (the first run traced) | a49d2f1 | 3.6, 16; 3.8, 18 | 873, 1,633; 776, 1,545 |
| Commits sized by the sync latency | 847f07c | 4.2, 21; 4.5, 23; 19, 84 with 143 runnable threads | 677, 1,215; 718, 1,237; 237, 550 |
| All, as the load average rose from 82 to 116 | 0385ec9 | 3.8, 17; 5.9, 39 | 717, 1,574; 394, 696 |

The first two mechanisms were not measured apart. **No run here met the target of 10 ms.** At 847f07c, a commit's write took 0.15 ms at
the median and 0.7 ms at p90, so the rest is probably waiting for a CPU. The scans may miss their 80% too: neighbouring runs gave 88% and 67%.
Neither removing the yields nor 16 MiB of pending reads changed that beyond the noise.

A trace found the third step. The governor gave the scan's agent three Go processors, its three bulk readers ran for up to 28 ms at a time, and the
commit logs' goroutines were runnable for up to 25 ms. It also showed readers waiting for the scheduler's mutex, whose holder was copying a payload
or waiting for the engine's mutex. Both left the critical section.

## What is bulk

The first version made all of a disk's requests bulk while it had over 1 MiB pending. By calculation that can trap a database: at 1,000 requests a second
it stays over the limit once bulk requests take 85 ms. Now only the excess is bulk.

The second connection could reach a restarted node while the first still delivers replies of the earlier boot, and a host's rollback evidence
depends on their order. So each answer to a ping has an id of the process, and the second connection is used only if both ids match.
It opens at a migration's probe, because a storm's replays would otherwise start 1,600 TLS handshakes among the pauses.

## Commit size

Bulk writers and commit logs on a virtual disk that other work also used:

| Limit of bulk data per commit | Commit log p50, p99 (ms) | Bulk writes (MiB/s) |
|---|---|---|
| Before | 27, 113; 31, 197 | 390; 302 |
| 1 MiB (a49d2f1) | 6.9, 15 | 263 |
| 1 to 4 MiB, until syncs take a fifth of the time (chosen) | 18, 32; 30, 143 | 393; 153 |

A fixed limit is better for the commit logs, but left bulk writers 67%, where 80% is required. The adaptive one settles at 1.1 MiB on tmpfs and 3.8 MiB on that disk.

## A node that is short of CPU time

Requests then wait in their sockets, where no limit of the node sees them. The node samples its run queue every 20 ms, and while that is long it queues
all bulk requests. Otherwise they are handled from the receive buffer, which saves a copy. `overloaded-store.yaml`, with three CPUs for three nodes:

| Build | Quiet VMs p50, p99 (ms) | Busy VMs (IOPS) |
|---|---|---|
| Before | 148, 455; 134, 536; 134, 331 | 112,000; 117,000; 120,000 |
| Turns of 256 KiB | 10, 32; 11, 35; 12, 49 | 77,000; 91,000; 80,000 |
| Turns of 512 KiB, and queues that grow faster (chosen) | 10, 44 | 95,000 |

So fairness costs such a node a fifth of its throughput. The profile has 7% in queueing; the rest is probably smaller commits and packets.

## A replay's age

The plan was to carry each request's age in the handoff, and to serve the oldest first. But the oldest requests are those of the deepest queue, so that
order starves a commit log just as arrival order does. With a queue per disk, a request's remaining wait is its position in that queue, which a replay
in counter order keeps. In virtual time, among 20 disks at depth 1,024, every replay finishes within one round of its request. No message changed.

## Buffers

A shared pool with a waiting list lets stalled disks hold all of it, and needs wake-ups across devices. Instead each disk has 4 MiB of its own, and a VM may hold
half as much as is free. A refused disk always has a request in storage whose completion retries.

## CPU weight

`paced.yaml` cut to 12 VMs, on 4 CPUs with 16 busy loops: the databases' p99 fell from 150 to 22 ms, the maximum of all requests from 224 to 85 ms,
and those over 200 ms from 10 to 0. A nice value alone does nothing among sessions ([pause-priority.md](pause-priority.md)), so a daemon also sets its autogroup's.
A permanent real-time class was rejected, since a guest's I/O could then take whole CPUs from the others. Lowering the guests' weight needs no permission, but they would lose to every other process.
