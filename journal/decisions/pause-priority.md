# Getting CPU time for a pause

## Problem

A pause moves about 20 KiB and is a chain of about ten wake-ups. On this virtual machine one wake-up costs 40 to 130 µs, which puts the floor near 0.7 ms and not at the 0.4 ms of the arithmetic. The median was soon close to that. The tail and the storm were not: they are waits for a CPU.

Unless a table has several, figures are single runs on 32 vCPUs, so a difference under about 30% means nothing. "Shared" marks a machine that also ran builds.

## Inside the agent

These four were first measured together, on a shared machine: `paced.yaml` went from p50 6.0 and p99 25.8 ms to 3.2 and 17.4 ms.

- A record is saved with one append, not by replacing a file.
- The goroutine that reads a message runs the next step itself.
- Reports, teardown and replays of over 128 requests wait for the host's pauses. Destroying an 8 MiB guest costs 3 ms of CPU, more than its pause.
- The pauses of one barrier take turns on a host.

## Against other processes

With those changes `paced.yaml` had p50 1.2 and p99 8.2 ms on an idle machine, and the slow phases clustered around 3 to 4 ms, one time slice.

`nice` was the first idea, and does nothing here: with autogroup scheduling each session has one equal share, and every guest is a session. The real-time class ignores groups.

| `paced.yaml` | Pause p50, p99, max (ms) |
|---|---|
| Normal priority | 1.12, 8.8, 10.7 |
| Agents and the two guests at real-time priority for the pause | 1.19, 4.2, 5.9 |

The first version sent the destination a one-way notice. On a shared machine the destination was often still queued at normal priority when State arrived: load p99 37 ms and two rollbacks. The source now waits for the answer before it pauses, which costs a round trip outside the pause.

QEMU is not raised, because its vCPU threads never block.

## The storm

| Step | `storm-full.yaml`: pause p99, spread of starts (ms), rollbacks |
|---|---|
| The four changes above | 324, 137, 356 |
| Real-time priority from the last round on; rounds every 2 s, not 250 ms, while waiting; slow-store messages coalesced | 34, 908, 0 |
| Priority from the receipt of the barrier | 94, 122, 30 |
| Priority from 600 ms before it, guests above agents, one Go processor per agent | 89, 109, 8 |

All four runs are invalid, since the starts may be only 100 ms apart. The second looks best and is the least honest: its stragglers, still at normal priority, spread the load over a second.

Raising priority at the receipt of the barrier starved the controller that was still delivering it. In one run some hosts got it 1.9 s late.

**What limited it.** A profile of the window (600 VMs on 10 CPUs) showed 1.8 ms of CPU per pause, three times the cost with warm caches, and it was flat: 32% system calls in the agents, 19% guests, 13% Go's scheduler, 7% allocation, 7% changing priorities, 5.5% the runtime's monitor thread, 5% records. On 32 CPUs the cost was about 2.3 ms, so 2,010 pauses needed about 140 ms of the machine. Starts within 100 ms then leave a queue of 40 ms or more, however they are ordered.

| Later step, one run each | `storm-full.yaml`: p99, spread (ms), rollbacks | `storm-mixed.yaml`: p99, spread |
|---|---|---|
| Turns within 75 ms, not 50; every device start waits behind more than four pauses | 101, 422, 39 (disturbed) | 50, 98 |
| Devices suspended first; the resumed guest lowers itself; two rounds at random times | 61, 99, 0 | 24, 186 |
| Turns within 65 ms; notice 900 ms ahead; no collector; slower loss probes; hosts' weight; a bursting guest skips its turn | 32 to 55, 73 to 91, 0 | 15 to 50, 64 to 83 |

The last row has three runs, all valid. The pauses now take about 80 ms of the machine, or 1.3 ms each.

- **Sources above destinations** was meant to start pauses on time. It did, and starved the destinations: p99 77 and 81 ms against 36 and 62 (630 VMs on 10 CPUs). Destinations above sources changed nothing. All agents have one priority.
- **One late pause invalidates a run**, and there were three kinds. A destination at normal priority answered its notice up to 1.5 s late, probably behind store threads of 87 times its weight. A guest that burst while it waited needed a round of 4 MiB. And twice in about 25 scaled runs a raised source guest did not run for over 80 ms. The suspected cause of that is a thread that its runtime started after the raise, so a call that takes 5 ms now raises the threads again. No such thread has been seen since, and no such pause.

`storm-mixed.yaml` has a second problem. Its load alone takes 25 of the 32 CPUs, and the 2,010 launches and first rounds then starve the store nodes, each of which has the share of one guest. The median I/O stall was 2.8 to 3.1 s. With `--store-cpus 8` it was 188 ms. A crowded local cluster now raises the weight of its store nodes and controllers instead, which leaves all CPUs to the pauses. On 630 VMs and 10 shared CPUs, the I/O stall p99 in ms was:

| Nice value of store nodes, hosts | Runs |
|---|---|
| -8, 0 | 3,581, 2,732 |
| -20, 0 | 1,495, 1,274, 922 |
| -20, -6 (shipped) | 975, 1,151, 648 |
| -20, -10 | 1,573, 1,144, 1,433 |
| -20, -14 | 1,422, 1,358, 1,893 |
| Store nodes real-time, or pinned to 4 CPUs | 2,543, 1,461; 1,846, 1,772 |

Spacing the teardowns 150 ms apart freed the CPUs 400 ms sooner and left the median stall as it was (262 against 281 ms). The stall remains several times its target: the pauses take the whole machine from a load that needs three quarters of it, and the backlog then shares the last quarter with 2,010 device starts. Real-time priority has a price here, as the next table shows.

## Each change by itself

The code of commit 07c9b80 with one change taken out, alternating, three runs each on an idle machine. Times are in ms. † marks runs during which other tenants of the physical machine made the vCPUs wait.

`paced.yaml`, cut to 8 rounds. With about 140 handoffs, p99 is the second longest pause.

| Variant | Pause p50 | Pause p99 | Longest pause |
|---|---|---|---|
| Tag `baseline` | 3.59†, 2.30, 2.23 | 42†, 32, 41 | 50†, 36, 47 |
| All changes | 1.27†, 0.62, 0.58 | 7.5†, 1.3, 1.7 | 16†, 1.8, 2.3 |
| Records replaced, not appended | 0.96†, 0.91, 0.87 | 2.2†, 2.0, 1.6 | 2.3†, 2.0, 1.7 |
| The next step on another goroutine | 0.82†, 0.75, 0.76 | 1.8†, 1.5, 1.5 | 1.8†, 1.6, 1.7 |
| The guest stops its own queues | 1.54†, 0.79, 0.70 | 5.4†, 1.3, 1.2 | 7.4†, 1.8, 1.4 |
| No real-time priority | 1.56†, 0.72, 0.68 | 6.6†, 7.0, 3.2 | 6.8†, 7.8, 3.6 |
| No other work deferred | 0.74†, 0.59, 0.59 | 4.0†, 8.6, 2.8 | 13†, 12, 13 |
| The descriptor table grows on demand | 1.22†, 0.58, 0.56 | 5.0†, 1.1, 1.1 | 34†, 12, 1.1 |

The first three buy the median, by 0.29, 0.15 and 0.14 ms, and the last three the tail. A doubling of the descriptor table waits for an RCU grace period, which a scheduler trace showed to be 27 to 33 ms.

`storm-mixed.yaml`, with a warm-up of 4 s:

| Variant | Pause p50 | Pause p99 | Spread | I/O stall p99 |
|---|---|---|---|---|
| All changes | 5.3, 3.3, 4.6 | 37, 13, 24 | 73, 66, 69 | 1,111, 817, 954 |
| A host's VMs pause together | 25, 22, 24 | 49, 46, 45 | 42, 45, 40 | 997, 837, 757 |
| The guest stops its own queues | 12, 9.7, 8.1 | 42, 37, 36 | 80, 75, 74 | 1,045, 928, 875 |
| No real-time priority (invalid: 57 to 116 rollbacks) | 21, 24, 23 | 138, 206, 194 | 182, 258, 234 | 683, 675, 730 |

The collector's suspension, the early round, the guest's own lowering and the slower probes were measured only together.

**Together or in turns.** Turns are shipped: the median is a fifth, because a guest runs while it waits. Together is `maxTurnDelay = 0`. It has the smaller spread, and its p99 is closer to that of turns than was expected.

## Distance to the roofline

| | Roofline | Measured |
|---|---|---|
| One pause | 0.4 ms by arithmetic; eight wake-ups of 40 to 130 µs here | 0.6 ms at p50, 1.4 at p99 |
| CPU time per pause in a storm | 0.6 ms with warm caches | 1.3 ms |

What is left of a storm's pause is four TCP messages (23%), context switches (15%), priority changes (6%), encoding records and messages (9%) and allocation (7%).

## Many pre-copies on one host

A default `host drain` opens 16 attempts at once, and the source's guests then stalled at its start. 15 VMs of 64 MiB, shared machine, longest I/O stall of three alternating runs:

| Variant | Old (ms) | New (ms) |
|---|---|---|
| At most two launches and two first rounds per host | 121 to 372 | 121 to 260 |
| The same, with the source's mapping of guest memory inside the slot, and all Go processors reserved before the dial | 245 to 298 | 31 to 66 |

The first guess, that sending was the cause, was wrong. The two parts of the second step were not measured apart.

## One memory stream or several

Commit 9852146 stripes the pre-copy of a large VM over four TLS connections. Two rounds of `large-vm.yaml`, one run each:

| Streams | Wave | Pause p99 | Host CPU | I/O stall p99 |
|---|---|---|---|---|
| 4 | 15 s | 3.2 ms | 67 s | 23 ms |
| 1 | 15 s | 3.4 ms | 57 s | 43 ms |

The expectation was a much shorter wave. Allocating the destination's memory takes longer than sending it, and one stream already outruns 500 MiB/s of dirtying twice over. The stall figures rest on ten handoffs. One stream is shipped. Stripes would matter for a guest that dirties more than about 1 GiB/s, which is throttled today.

## The paced I/O stall

Its p99 is 18 to 20 ms against 8 in the control run. The long gaps belong to one host at a time, a source or a destination. A scheduler trace shows three causes: `vfork` blocks a Go processor for up to 13 ms, which a stop-the-world phase then waits for; `mmap` waits up to 15 ms behind the population of guest memory; and a real-time probe on each CPU saw 10 ms spins on the page allocator's lock. Two remedies changed nothing (p99 of three runs, against 22, 16 and 18 ms): a heap ballast of 32 MiB to make collections rare (19, 19, 16), and populating 256 KiB at a time (16, 20, 17). These causes were real but minor; [priority-inversion.md](priority-inversion.md) has the main one.

See also [convergence.md](convergence.md), [replay-or-ask.md](replay-or-ask.md) and [network-pauses.md](network-pauses.md).
