# The control plane at 40,000 hosts

## Problem

The controller had run 1,000 hosts on sockets, and 40,000 only as a bare core. The fleet benchmark passed at 4,000 hosts on its first run, and then failed in two ways at 40,000. All figures are single runs at nice 10 on 32 shared cores, with a load average of 30 to 134 and simulated hosts.

## Simulating 40,000 hosts

A process has 20,000 descriptors, but any two hosts may hand off.

- **A world per process** would confine placement to a quarter of the fleet, and could not see a VM that runs in two of them. Not built.
- **One world, with processes that only hold the streams**, was built.

Creating 600,000 VMs through the API would take 11 minutes at 900 a second, so the records are written to etcd in 45 s instead. Real and simulated hosts needed separate pools, which a fleet with several CPU models needs too. There are five controllers because two of three would reach the descriptor limit.

## No host ever connected

With every host dialling at once, at most 152 were connected, and after 90 s none. The first guess was a lock convoy in the simulator; batching its input changed nothing. The cause was that all handshakes shared the CPU, so all took longer than the node's 6 s timeout and began again, and the few established streams starved.

A controller now accepts 128 handshakes at a time and leaves the rest in the kernel's backlog, and a node doubles its timeout up to 20 s while it expires. Then all 40,000 connected in 10 to 15 s. The two changes were not measured apart. A semaphore after `accept` was rejected, because abandoned sockets would pile up towards the descriptor limit, which etcd shares. A silent peer holds its permit for only 500 ms.

## A failover halted the wave

Exactly 15 s into the new term, 28 attempts went into doubt and exhausted the pause budget. No VM was paused. Every gateway had replayed all its Hellos at once, and the sources' answers queued behind them for longer than the timeout for a silent source. The earlier estimate of a takeover had left out the store nodes, whose Hellos cost the most:

| The core alone, 600,000 VMs | |
|---|---|
| Indexing, sequential | 1.8 s |
| Indexing, disks and VMs in parallel | 1.4 s |
| The hosts' Hellos | 1.5 s |
| The store nodes' Hellos, 1.8 million replicas | 4.5 s |

Now a gateway replays an idle node's Hello only while its queue is short, and a fixed gRPC window keeps the backlog in that queue. A host with something to report goes at once. A silent source no longer counts as a pause. The leader schedules once 2,000 hosts have reported, not half. With those changes, migrations ran at about 80% of their rate during a replay of 17 to 20 s, and the first pre-copy came 5.1 and 5.5 s after the kill: 2 s to detect it and elect, 2.1 to 2.6 s to index, and about 1 s for the first Hellos and a commit. Replaying the store nodes after the hosts came last; docs/waves.md has the runs with and without it.

## What remains

The last run stalled at a load average above 100, with about 10,000 hosts that did not reconnect. The guess is that one stream process, which does the TLS and gRPC work of 10,000 machines and had every source of the wave, collapsed as the controllers once did. That is unverified. Its 3.4 and 4.7 s failovers, against 5.1 and 5.5 s before, are also within what the machine's load could explain.

Indexing is still on the path of a failover. A follower could start it after two missed renewals and discard it if the leader returns, which should save about 1.4 s. It was not built: on an overloaded cluster every late renewal would start four such builds. Keeping the indexes current on the followers would remove the term altogether.

One leader schedules everything. It did 60,000 to 120,000 migrations a minute against a need of 750, so scheduling was not sharded.
