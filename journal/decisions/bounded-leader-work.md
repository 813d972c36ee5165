# The leader's work per step is bounded

Six bugs had one cause: a write group, a tick or an idle report grew with the fleet.

## Polls

| Option | Result |
|---|---|
| Wake each waiting object by events | Not built. A disk waits for store nodes, holders, unknown VMs and deadlines, and a missed event is a hang. |
| Bound one `Settle` | Not built. Calls would see unreconciled state. |
| One queue for all polls | Not built. The poll of an operator's start would wait behind every lost disk. |
| One queue with a quota for VMs, and one for disks | Chosen. |

A VM's poll has its own alarm, so a late poll delays none of its deadlines.

## Steps

A term ends once the leader's lock is held for 15 s. `fleetbench -core-only` measures the CPU time of each step with one CPU, so it works on a busy machine.
Each figure is one run on a shared machine. Only the core is real.

| Case | Hosts | Longest step before | After |
|---|---|---|---|
| A third of the store nodes is dead | 40,000 | 77 s | 45 ms |
| `wave plan` for all hosts | 40,000 | 2.3 s | 0.6 s |
| A new leader's Hellos | 40,000 | 0.3 s | 0.2 s |
| Rolling restart of all nodes beside an old controller | 40,000 | 0.13 s for the Hellos, 39 ms for the restarts | Not rerun |
| The start of a wave | 40,000, then 8,000 | 2.1 s | 0.26 s, at a fifth of the size |
| Power cut: the nodes return | 2,000, then 8,000 | 0.13 s | 0.11 s |
| Power cut: a failover while the VMs start | 2,000 | 1.3 s | 0.25 s |

| Option | Result |
|---|---|
| Keep the term while a step makes progress | Not built. Calls would still wait for the step, and a loop in `Settle` would never end a term. |
| Settle after every message | Not built. A store node's commands are batched until `Settle` ends. |
| Settle once 512 VMs or 4,096 groups are queued | Chosen. A batch may end anywhere, so no call sees a new kind of state. |
| Split one segment of a shared group as a probe, and the rest once it moves | Not built. A large segment without space would block the small ones. |
| Ask for the successor of a shared group, and split only then | Chosen. Waiting segments also cost no memory. |
| Postpone every wake-up while the queue is long | Not built. A confirm-down or a barrier would wait behind the fleet. Only the loops over the fleet postpone. |

These steps still grow. The copy of the placement in `wave plan` is linear in the fleet. A drain reserves and starts all its moves at once, so one of thousands of hosts takes seconds. A wave admits up to twice its concurrency in VMs at once.
After a power cut each unverified segment has a group of its own.

## The limit of snapshots

The first limits, 4,000,000 segments and 1,000,000 snapshots, were less than one snapshot of each VM at 40,000 hosts.
[Seven per VM](snapshot-capacity.md) needed no digests after all.
