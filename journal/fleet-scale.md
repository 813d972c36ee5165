# The control plane at 40,000 hosts

## Problem

The controller had run 1,000 hosts on sockets, and 40,000 only as a bare core. The fleet benchmark passed at 4,000 hosts on its first run, and then failed in two ways at 40,000. The hosts are simulated. Up to the section on the stalled wave, all figures are single runs at nice 10 on 32 shared cores, with a load average of 30 to 134.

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

Now a gateway replays an idle node's Hello only while its queue is short, and a fixed gRPC window keeps the backlog in that queue. A host with something to report goes at once. A silent source no longer counts as a pause. The leader schedules once 2,000 hosts have reported, not half. With those changes, migrations ran at about 80% of their rate during a replay of 17 to 20 s, and the first pre-copy came 5.1 and 5.5 s after the kill: 2 s to detect it and elect, 2.1 to 2.6 s to index, and about 1 s for the first Hellos and a commit. Replaying the store nodes after the hosts came last. The next run had 3.4 and 4.7 s, which the load could also explain.

## A wave stalled

That run stalled in its second wave, at a load average above 100. The leader lost its term, and about 10,000 hosts, among them every source, had not reconnected two minutes later. That was the share of one of four stream processes.

It reproduces with 10,000 hosts, three controllers and too few CPUs. The reconnects after a leader's kill delay the process's other streams beyond their 6 s timeout, so those reconnect too, and a handshake costs far more than a heartbeat. The controllers are not the cause: in the worst case exactly the 6 real hosts and all 103 store nodes, which run in other processes, stayed connected for 150 s while none of the 10,000 did. Dealing the hosts in turn to processes of 1,250 (bbf7a83) gives each a short run queue and an equal share of a wave. A limit on a process's concurrent dials was rejected, because it would have removed the storm that the benchmark must cause.

| CPUs for everything; one run each of up to 290 s, or two with 3 CPUs | Before, at d3c8dc0 | After, at 5fef74c |
|---|---|---|
| 6 | Three waves finish. | Three waves finish. |
| 5 | Stalls in wave 1, at 1,225 connected hosts. | Three waves finish, after a dip to 903 hosts. |
| 4 | Stalls in wave 1, at 273. | Two waves finish, and the third was running. |
| 3 | The hosts never connect. | Most hosts drop at each kill and return slowly. Wave 1 does not finish. |

The new controllers with the old stream process also collapsed on 3 CPUs, in both runs. So the loop still exists wherever the hosts share too little CPU. Real hosts have their own. A node does not back off after a stream that had been answered, and a random delay there was not tried.

Reading the code for that stall found three ways in which the controllers could start or feed such a storm (426c62a). Each has a test, and their gains were not measured apart.

- A gateway drops its nodes after 6 s without the leader, and a new leader refused the gateways until it had indexed. A slow takeover would have dropped all 40,000 hosts. The links now open first, which also has the first Hellos waiting when the indexing ends: the first pre-copy follows the first API answer by about 0.2 s.
- A deposed or restarted controller learned who leads only after reading 1.2 million records, and dropped its nodes meanwhile. It now learns that first.
- A reconnecting node's Hello bypassed the limit on replayed ones. A full queue blocks a stream's heartbeats, which causes more reconnects. All Hellos are now deferred, and a host with an open attempt or a result has a higher limit.

A restarted controller also never got hosts back. The leader now moves idle ones to it (d1392a1).

## Queries

Before those changes, an overloaded run had 206 and 208 ms as the maxima of `wave status` and `vm show`, and an earlier one 298 and 407 ms. With the machine to itself the benchmark still missed 200 ms in two of three runs; docs/waves.md has them. After the first, the simulator was made to collect its garbage before each wave, on the guess that its collection took the CPUs. The second run was the worst, so that was not the cause. A controller's own collection takes 0.3 to 0.7 s of up to 12 processors, about every 40 s, but the run that traced it had no slow call. The call itself, on an open connection, never took over 117 ms.

## The long wave

`wave.yaml` was first run for 20 rounds. That gave 3.9 s a round and 42 MiB of history a round, and a store that was still growing at 150 MiB/s, which looked like a leak. A copy with 28 VMs and all 215 rounds showed the empty disks filling: the files levelled off at 1.8 times the replicas. The benchmark now samples memory, descriptors and files itself. The full run, at 5fef74c, passed on its first attempt. The controllers' growth per attempt was not split between their records and etcd's own.

## What remains

Indexing is still on the path of a failover. A follower could start it after two missed renewals and discard it if the leader returns, which should save about 1.4 s. It was not built: on an overloaded cluster every late renewal would start four such builds. Keeping the indexes current on the followers would remove the term altogether.

One leader schedules everything. It did 60,000 to 120,000 migrations a minute against a need of 750, so scheduling was not sharded.
