# Does a large fleet's leader keep its term in an outage?

**At 40,000 hosts it does, on an idle machine.** The runs of dead store nodes and of a power cut were stopped before their recovery had ended. [The core's steps](../decisions/bounded-leader-work.md#steps) are short.
All runs of `fleetbench` had five real controllers and simulated nodes on one machine with 32 vCPUs.

## With little or no other load

| Step at 40,000 hosts | Result |
|---|---|
| `backup`, one run at 760d18aa | No term ended in 52 s. The slowest answer took 480 ms. |
| `upgrade`, the same run | Two controllers [ran out of descriptors](../bugs/controller/nodes-exhaust-descriptors.md). |
| `upgrade`, three runs on an idle machine | [No term ended](../bugs/controller/reconnects-depose-leader.md), except those of restarted leaders. The slowest answers took 0.4, 4.9 and 1.5 s. |
| `dead-stores`, one run | No term ended in the two minutes until 30,523 of 5,002,599 segments were rebuilt. The simulator then could not bring the nodes back, which was its own bug, and the run was stopped. |
| `power-cut`, one run at 09da26d2 | Only the confirmation ended a term, as it must. It took 248 s, of which 166 had no serving leader, and all nodes were connected after 286 s. The run was stopped 224 s after `vm start-lost`, with 48,929 of 600,012 VMs running and about 300 more each second. The slowest answer meanwhile took 3.8 s. |

## A failover in a wave

`fleetbench -steps failover -time-scale 20` kills the leader twice in a wave over 3,000 of 40,000 hosts. Three runs of each commit alternated on an idle machine. No finished run lost or duplicated a VM.

| Seconds | 49cfade5 | 1fa674e0 |
|---|---|---|
| From each kill to the next pre-copy | 5.6, 6.9; no result; 5.9, 6.0 | 3.7, 3.7; 4.5, 6.8; 6.0, 5.1 |
| Of which until the first new attempt | | 3.2, 3.6; 3.7, 6.3; 5.4, 4.0 |
| From the second kill to every store node's report | 44, no result, 49 | 53, 58, 54 |

In the release's second run, four controllers exited after the second kill, and the wave halted. Their logs were not kept.
A new leader first answered after 3.4 and 3.6 s, where that was recorded, so the goal of 3 s is missed before any host has reconnected. The rest was not traced.

## On a starved machine

Others used the machine at the same time. Each row is one run, before the two fixes above.

| Hosts | CPUs, and the machine's load average | Result |
|---|---|---|
| 40,000 | 20, about 120 | The simulator had too little CPU time. Terms ended while the hosts first connected. |
| 40,000 | 20, 125 to 190 | One term ended while the hosts connected, and four in the backup. Then no controller could lead. It showed [two bugs](../bugs/controller/etcd-stall-deposes-leader.md), and preceded the [fix of the backup](../bugs/controller/backup-range-ends-term.md). |
| 40,000, with those fixes | 20, 160 to 175 | Two terms ended while the hosts connected, and two in the backup. The run was stopped. |
| 10,000 | 20, about 125 | No term ended in `backup` (13 s), `upgrade` (51 s) or `dead-stores` (128 s). The slowest answers took 0.2, 0.2 and 2.1 s. `power-cut` showed [a bug](../bugs/controller/confirmation-leaves-fleet-without-leader.md). |
| 3,000, with that fix | 5, about 170 | `power-cut` lost no term. All nodes were connected after 32 s, and 45,000 VMs ran 122 s after the command. |

`upgrade` restarts one build. No run had a controller of 0.4.0.

## What stands in the way

**CPU time, in the third run.** The machine was under 1% idle. Over 10 s, each controller's threads ran for 18 to 25 s and waited for a CPU for 33 to 55 s.
A trace of one controller had about 3,000 runnable goroutines on average, many of them the writers of streams. The renewal of a term and Raft's heartbeats wait in the same queue, so a controller that lacks CPU time loses its term.

**Memory after a power cut.** Each unverified segment has a group of its own. At 3,000 hosts the leader grew from 0.9 to 2.1 GiB, and etcd's file from 162 to 567 MiB. At 40,000 hosts the controllers grew from about 7 to 15 GiB, and etcd's file from 2.2 to 4.5 GB.
