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

## The limit of snapshots

The leader keeps an entry for each snapshot on each replica, so its memory follows the segments of the snapshots' disks, and etcd's size follows their number.
The limits, 4,000,000 segments and 1,000,000 snapshots, are about the largest that were run: 480,000 snapshots with 3,840,000 segments, and 1,728,000 with one segment each.
Both had 32 snapshots per disk, real controllers and simulated nodes. Fewer snapshots on more disks cost more per entry, and were not measured.

That is less than one snapshot of each VM in a fleet of 40,000 hosts with 8 segments per VM. Seven per VM would need digests of the lists in place of the lists, and sizes on request.
