# Getting CPU time for a pause

## Problem

A pause moves about 20 KiB and is a chain of about ten wake-ups. On this virtual machine one wake-up costs 40 to 130 µs, which puts the floor near 0.7 ms and not at the 0.4 ms of the arithmetic. The median was soon close to that. The tail and the storm were not: they are waits for a CPU.

All figures are single runs on 32 vCPUs, so a difference under about 30% means nothing. "Shared" marks a machine that also ran builds.

## Inside the agent

These four were measured only together, on a shared machine: `paced.yaml` went from p50 6.0 and p99 25.8 ms to 3.2 and 17.4 ms. Their separate gains are still to be measured.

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

**What limits it.** A profile of the window (600 VMs on 10 CPUs) shows 1.8 ms of CPU per pause, three times the cost with warm caches, and it is flat: 32% system calls in the agents, 19% guests, 13% Go's scheduler, 7% allocation, 7% changing priorities, 5.5% the runtime's monitor thread, 5% records. On 32 CPUs the cost is about 2.3 ms, so 2,010 pauses need about 140 ms of the machine. Starts within 100 ms then leave a queue of 40 ms or more, however they are ordered. Cached thread lists and a raw append address two of the small terms; their gain is not measured. The next large terms are the guest's stop exchange (see [guest-pause-path.md](guest-pause-path.md), option e) and the device start on the destination.

**Together or in turns.** Pausing together was not run as a storm. With turns, pauses that miss theirs start evenly spaced over 50 ms; see [separate-machines.md](separate-machines.md).

`storm-mixed.yaml` has a second problem. Its load alone takes 25 of the 32 CPUs, and the 2,010 launches and first rounds then starve the store nodes, each of which has the share of one guest. The median I/O stall was 2.8 to 3.1 s. With `--store-cpus 8` it was 188 ms. A crowded local cluster now raises the weight of its store nodes and controllers instead, which leaves all CPUs to the pauses.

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

## Known gaps

- A QEMU attempt sends no pause notice, so its destination gets no priority.
- If the earliest pause ends while a later one is only announced, deferred work can wait its full 300 ms for nothing.
- The paced I/O stall has a tail of 20 to 50 ms that is confined to one host at a time and is not traced.

## Not yet compared

Asking the replicas which carried writes have landed, against resending all; other rules for when to pause; other throttling steps.
