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

The new controllers with the old stream process also collapsed on 3 CPUs, in both runs. So the loop still exists wherever the hosts share too little CPU. Real hosts have their own. A node does not back off after a stream that had been answered, and [a random delay there](../bugs/controller/overloaded-hosts-reconnect-forever.md) does not end the loop. In three later runs with 10,000 hosts, on 32 cores at a load average of 50 to 185, nearly all hosts returned after the failovers and the wave continued. The case of 3 CPUs was not run again.

Reading the code for that stall found three ways in which the controllers could start or feed such a storm (426c62a). Each has a test, and their gains were not measured apart.

- A gateway drops its nodes after 6 s without the leader, and a new leader refused the gateways until it had indexed. A slow takeover would have dropped all 40,000 hosts. The links now open first, which also has the first Hellos waiting when the indexing ends: the first pre-copy follows the first API answer by about 0.2 s.
- A deposed or restarted controller learned who leads only after reading 1.2 million records, and dropped its nodes meanwhile. It now learns that first.
- A reconnecting node's Hello bypassed the limit on replayed ones. A full queue blocks a stream's heartbeats, which causes more reconnects. All Hellos are now deferred, and a host with an open attempt or a result has a higher limit.

A restarted controller also never got hosts back. The leader now moves idle ones to it (d1392a1).

## Queries

In three runs with the machine to itself, 10 of 606 `wave status` and `vm show` commands took over 200 ms, and one took 947 ms. A temporary build timestamped the phases of each command, and logged the controllers' collections and their commits and lock waits of over 20 ms.

| Phase of `wave status`, 40,000 hosts on 32 cores: median, maximum | Before (run 5 below) | After (run 6) |
|---|---|---|
| From the start of the process to `main` | 49, 138 ms | 32, 93 ms |
| Building the commands, loading the certificate | 5, 29 ms | 5, 15 ms |
| TLS handshakes with all controllers at once, and the first answer that names the leader | 19, 64 ms | 12, 74 ms |
| The call, which before included another handshake | 18, 182 ms | 10, 38 ms |
| Output and exit, median | 7 ms | 4 ms |

Half of the time passed before `main`. A command used about 95 ms of CPU time and switched threads 770 times, and on a busy machine each switch waits for a CPU.

### The command

Each row adds one change. These are `wave list` against five idle controllers, on 8 cores of a shared machine: the range of three alternating means of 100 commands, from `perf stat`.

| | Elapsed | CPU time | Thread switches |
|---|---|---|---|
| Before | 56 to 73 ms | 89 to 137 ms | 720 to 830 |
| Discarding etcd's metric registrations, each of which waits for a goroutine while the main one is locked to its thread | 42 to 51 ms | 69 to 92 ms | 297 to 329 |
| No collection below 32 MiB; there were up to four | 29 to 35 ms | 47 to 51 ms | 187 to 220 |
| One processor | 34 to 35 ms | 28 to 41 ms | 107 to 111 |
| Leaving the connections to the process's exit | 31 to 35 ms | 32 to 35 ms | 107 to 115 |
| Calling the leader on the connection that probed it | 29 to 31 ms | 25 to 34 ms | 103 to 117 |

One processor costs about 3 ms on an idle machine. It was kept for the CPU time and the switches, which set the tail on a busy one.

### The load

- **Every heartbeat took two round trips**, because gRPC sizes a dynamic window with a ping after each received message. With a fixed window, the controllers went from 12.9 to 9.7 cores and the stream processes from 6.1 to 5.0 (runs 1 and 2).
- **The stream processes' pipes woke the runtime's monitor thread**, which took a fifth of their CPU time. With raw socket calls they used 4.3 cores (run 3).
- **Heartbeats came in bursts.** In run 3, the five slowest commands and the six slowest commits all began in the same fifth of a second. The leader moves 100 hosts to a restarted controller once a second, which is also the heartbeat interval, so thousands of hosts shared one phase. With 10,000 hosts, a command's mean was 56 to 101 ms depending on the tenth of the second in which it began, and 63 to 84 ms with a random phase for each stream. Spread heartbeats are batched less, and cost 3 more cores (runs 3 and 4).

### Runs

These are all the runs at 40,000 hosts, in order, on virtual machines with 32 cores, with the tracing. Runs 1 and 2 shared a machine, and so did 5 and 6. That makes two alternating pairs, and one run for each change of the load. The last column is the time for which the virtual CPUs waited for physical ones, which moves the tail as much as the changes do.

| Run | Code | `wave status`: median, maximum | `vm show` | Above 200 ms | Cores: controllers, streams | CPU wait |
|---|---|---|---|---|---|---|
| 1, third wave only | Before | 107, 164 ms | 86, 179 ms | 0 of 198 | 12.9, 6.1 | 41 s |
| 2, third wave only | The command except for its exit, and the window | 52, 114 ms | 49, 111 ms | 0 of 224 | 9.7, 5.0 | 229 s |
| 3 | And the raw socket calls | 57, 167 ms | 44, 109 ms | 0 of 232 | 9.0, 4.3 | 927 s |
| 4 | All | 55, 101 ms | 41, 87 ms | 0 of 244 | 10.7, 5.6 | 76 s |
| 5 | Before | 107, 278 ms | 98, 268 ms | 11 of 190 | 10.5, 7.4 | 828 s |
| 6 | All | 61, 158 ms | 51, 126 ms | 0 of 216 | 9.5, 5.9 | 682 s |

### What failed

- **Collecting the simulator's garbage before each wave** was the first guess. The next run was the worst.
- **Compiling three patterns and the HTML templates lazily** saved 150 page faults and no measurable time. It made a collection during initialization rarer, in 2 of 30 commands instead of 17, but raising `GOGC` in an early `init` removed it.
- **Fitting the controllers' `GOMAXPROCS` to their load**, as the hosts do, saved 0.1 to 0.2 of 3.3 cores with 10,000 hosts. Collections took longer, and the slowest commits took 162 and 93 ms instead of 54 and 58.
- **The 947 ms did not recur, and has no explanation.** The guess that `vm show` had waited for a migrating guest's counters was wrong: it asks only stand-in guests, and the simulated VMs are not such guests.

### What can still exceed 200 ms

An answer waits for the commit of the writes that it has seen, and the leader's collections slow the commits when CPUs are short. In run 6 a collection took 1 s and a commit 175 ms, which no timed command happened to meet, and one `drainless version` took 279 ms. With 10,000 hosts on 8 cores of a busy machine, 3 of 214 commands still missed, the slowest with 528 ms during such a collection. Assists were over a third of its marking time. The likely cause, not tested, is that each stream's goroutines take the runtime's minimum of 64 KiB of scan credit and leave none for the commit. Fewer pointers in the heap would shorten the collection. Answering before the commit was rejected, because a failover could undo what the answer showed.

## The long wave

`wave.yaml` was first run for 20 rounds. That gave 3.9 s a round and 42 MiB of history a round, and a store that was still growing at 150 MiB/s, which looked like a leak. A copy with 28 VMs and all 215 rounds showed the empty disks filling: the files levelled off at 1.8 times the replicas. The benchmark now samples memory, descriptors and files itself. The full run, at 5fef74c, passed on its first attempt. The controllers' growth per attempt was not split between their records and etcd's own.

## A run that never ended

The first of four full runs at ef61150 was stopped after 600 s, and its figures were lost. It had finished its three waves, and after the mass reconnect it kept waiting with all 40,006 hosts connected. The wait required the same count as before the reconnect, and the leader moves up to 100 idle hosts a second between controllers, so that count can be lower. It was not logged; a second reader found no other way for the condition to stay false. The wait now requires the whole fleet (dd7a1a3), which that reader judged at least as strict. One full run followed.

## What remains

Indexing is still on the path of a failover. A follower could start it after two missed renewals and discard it if the leader returns, which should save about 1.4 s. It was not built: on an overloaded cluster every late renewal would start four such builds. Keeping the indexes current on the followers would remove the term altogether.

One leader schedules everything. It did 60,000 to 120,000 migrations a minute against a need of 750, so scheduling was not sharded.
