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

The first limits, 4,000,000 segments and 1,000,000 snapshots, were less than one snapshot of each VM at 40,000 hosts.
[Seven per VM](snapshot-capacity.md) needed no digests after all.
