# Shared replica groups, copysets and rebalancing

**Problem.** The leader had a state machine and a decoded configuration for each segment, and a gateway a message for each replica. With real disk sizes 2,000 hosts needed a leader of 3.6 GiB and 272 MiB of etcd. New store nodes stayed empty.

All figures are single runs on a machine with a load average of 30 to 170, with simulated hosts and store nodes. Only the memory figures are reliable.

## The leader's state

| Option | Result |
|---|---|
| One configuration and one Paxos for many segments | Not built. A shared token breaks the rule that only a founding member votes without data. |
| Group records, and digests from the nodes | An earlier prototype. It changed two formats, and its summary counted unverified and damaged replicas as healthy. |
| Equal segments share one group, in memory only | Chosen. No record or message changes, and every test and simulation seed runs through it. |

"Steady" compares the whole state of a replica with one value, so a field that is added later splits the segment off instead of being hidden.

| Step | Figure |
|---|---|
| Stripes | 356,000 segments instead of 1,036,000 at 2,000 hosts |
| Shared groups | A live heap of 293 MiB for 713,000 segments and 60,000 VMs. The same benchmark had 488 MiB for 304,000. |
| Comparing a Hello by its sum | 1.3 to 2.1 s instead of 8.9 s for 2.1 million reports, for 37 MiB of retained sizes |
| All of it, with the gateways' compact reports, on real controllers | A leader of 681 MiB and 106 MiB of etcd at 2,000 hosts |

In that run pre-copies resumed 3.4 and 4.0 s after two kills of the leader. The gateways' reports and the single state of a stopped disk were not measured by themselves.

## What went wrong

- **The least loaded copyset.** Three nodes that are filled together stay the least loaded together. Replica and copyset counts looked perfect, while one copyset had 66% of a node's data, which a single target would have copied. Counting a copyset's own segments brought that to 1.2%, or about 15 minutes of a node with 18 TB at 256 MiB/s.
- **The first copyset with both peers** as a rebuild's target gave one node of 40 about 45% more replicas than the mean. The least loaded one is used instead.
- **A lookup for each report** was assumed to be cheap. It took 3.5 µs, in cache misses.
- **Counting a part of a split request before registering it** broke forwarded outcomes. The client's own tests passed, and the simulation failed on its first seed.

## Rebalancing

A node below 90% of its share takes the largest segments of one copyset at a time. One threshold needs no state across a failover. Empty segments stay, since each costs two elections and moves nothing. Its rate on real nodes was not measured.

## Not built

**Indexes that followers keep.** A new leader still visits every segment once, [in parallel](../measurements/full-fleet.md). A restart of every store node also splits every group until its replicas are verified.
