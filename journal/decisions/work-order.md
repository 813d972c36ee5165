# The order of a host's work in a storm

## Problem

No storm of release e5a5bb6 was valid. A quarter of it on 8 CPUs, with counters, showed three inversions:

- A pause was announced at the barrier's time and at normal priority, behind the real-time pauses that had begun. That spread the starts.
- Replays ran at real-time priority while their host had a pause open, and delayed Commit.
- Teardown competed with the store's backlog.

## Options

These are from a prototype on that quarter. Times are in ms, with one value per run.

| Change | Figure | Before | After |
|---|---|---|---|
| Teardown waits 1 s, then one per 150 ms | Mixed load, stall p99 | 896, 580, 823 | 344, 362, 380 |
| Long replays wait for the host's pauses | One host, pause p99 | 14, 18, 27 | 8.9, 3.8, 4.3 |
| Announcing only 80 to 160 ms early | Full queues, pause p99 | 31, 64 | 739 |
| Both, announcing 300 to 600 ms early, small echoes and rarer watermarks | Mixed load, spread | 325, 322, 868 | 26, 33, 48 |

The product has the first two and the long announcement, each bounded. Teardown is deferred only after four pauses at a barrier, so a paced wave does not wait. A replay waits at most 60 ms, since its requests' clients are waiting too. The announcement carries its lead in the byte that e5a5bb6 ignores.

## Result

Single runs on 32 idle cores, with stripes and the paged index in the same build. The three changes were not measured apart there.

| Scenario | Pause p99 | Stall p99 | Verdict |
|---|---|---|---|
| `storm-large-disks.yaml` | 21.5 | 152 | Valid. 111 requests took over 200 ms, against 9,905 in e5a5bb6 and a target of none. |
| `host-full-queues.yaml` | 6.2 | 74 | The stall was 177. The pause misses its target of 5. |
| `storm-mixed.yaml`, e5a5bb6 | 125 | 5,863 | Invalid, spread 1,850 |
| `storm-mixed.yaml` | 195 | 4,697 | Invalid, spread 787 |

The full storm still saturates one machine, and its median pause rose from 5.8 to 62 ms as more pauses coincided. Order cannot fix that: the I/O path must become cheaper.

## The second round

A profile of `storm-large-disks.yaml` at a quarter, on 8 cores, gave the causes. docs/performance.md has the runs on 32 cores.

| Cause | Change |
|---|---|
| Each disk exchanged 64 KiB with each of its store nodes four times a second, also inside the pauses: about half of the store's CPU time there | Echoes have 12 KiB, and a host's disks share one for 250 ms. The bound of 1 s on their age stays. |
| The barrier of 135 VMs was released 118 ms ahead, too late for announcements | The lead is at least 600 ms. |
| 96 fences per VM, 0.7 ms of store time, stood ahead of the first requests | After a storm a host sends them together, 200 to 800 ms later. They share packets and commits per store node; the frames are still one per segment. |
| A busy guest took up to 1 MiB into its pause | Two more rounds, 32 and 4 ms ahead. The last is not acknowledged. |
| On 32 cores, 11 of 2,010 pauses began exactly when the starved store nodes ran again: their last round waited for an echo | The announcement's echo counts until the barrier. |
| Probes, repeated Commits and first requests ran inside the pauses | They yield while four or more are open. |
| Prepared guests sent a round every 2 s, about a fifth of the mixed wave's CPU time | The interval grows to 10 s for a quiet guest. |

| Quarter of `storm-large-disks.yaml` | Spread | Stall p99 | Carried p99 | Over 200 ms |
|---|---|---|---|---|
| Before | 150 | 129 | 258 | 58 |
| Echoes and lead | 12 | 77 | 65 | 0 |
| All but the last change | 12, 13 | 51, 40 | 23, 36 | 0, 1,510 |
| That, without postponed fences | 15, 18 | 68, 65 | 84, 61 | 0, 0 |
| That, without the lead | 10, 15 | 62, 84 | 31, 29 | 0, 107 |
| That, with the old echoes | 11, 15 | 50, 56 | 25, 44 | 0, 170 |

The other 24 cores were busy, and in the second runs the same work took up to a quarter more CPU time. Only the fences' gain is clear by itself: either of the lead and the echoes removes the spread, and the other then adds little. The busy rounds took the pause p99 of `host-full-queues.yaml`, at a quarter of its IOPS, from 6.7 to 2.5. The last three changes were not timed alone; with them `storm-mixed.yaml` had its first valid run, with a spread of 76 instead of 234.

**Cost.** After a storm a disk is held after up to 800 ms instead of 70. A synchronized drain takes 550 ms longer per batch. Paced waves take none of these paths but the echoes: `paced.yaml` had a pause p99 of 3.0 on the disturbed machine, and `brownout.yaml` 4 requests over 200 ms, a stall p99 of 148 and a pause p99 of 2.0, as before. On 8 cores the latter had 5, 4 and 4 such requests and a carried p99 of 158.

## CPU time of one handoff

In ms, for the mixed storm's guests with almost no load, at a quarter on 8 cores.

| Phase | Measured | Roofline | Largest parts |
|---|---|---|---|
| Prepare | 34 | 5 | Sandbox 15, of which 8 start Go and initialize the test build's packages; the guest's memory 7; two TLS handshakes 4 |
| Pre-copy | 26 | 7 | AES 7, socket copies 5, three more copies 7 |
| Pause | 0.8; about 1.7 under load on 32 cores | 0.6 | No function has over a tenth |
| Replay and forwarding of 1,024 requests | Agents 22 | 23 with the store | Sending 6, dispatch 5, forwarding 5 |
| Teardown | 4 | 1 | Freeing memory |

## The third round

"32 cores" is an idle VM with AMD EPYC vCPUs (family 25), and † marks a run whose vCPUs waited for over 5% of their CPU time. "6 cores" and "8 cores" are idle vCPUs of a VM
whose other 24 were busy, with a quarter of the VMs and hosts. All processes were real, and no run had a violation. The profiles are `perf record -a -g`, split by role and time.

### Requests over 200 ms come from the preparation

A handoff of `storm-large-disks.yaml` costs about 130 ms of CPU time before its pause, and all 510 began at once. That filled every core for 1 to 3 s, in which the agents outweigh
a guest nine to one. A host now starts its synchronized attempts 350 ms apart. They wait for the barrier anyway, and the pauses stay together. On 24 cores that asks for
34 hosts × 130 ms / 350 ms = 13 cores, beside the load's 8.

| One round | Interval | Longest request | Over 200 ms |
|---|---|---|---|
| 6 cores | None | 245, 158, 251 | 39, 0, 72 |
| | **350 ms** | 77, 72 | 0, 0 |
| | 500 ms | 98 | 0 |
| 24 of the 32 cores, store nodes at nice -20 | None | 692 | 1,815 |
| | 250 ms, which still fills them | 538 | 1,197 |
| 24 of the 32 cores, alternating | None | 315, 274, 178 | 573, 187, 0 |
| | **350 ms** | 173, 99, 149 | 0, 0, 0 |

The last row's pause p99 was 28, 29 and 27, and its stall p99 55, 52 and 48, as before. The 350 ms rows also have the two changes below, which act only at the barrier or on deep queues.

**Cost.** A synchronized drain of 15 small VMs per host takes up to 5 s to prepare, instead of 1 to 3. Other drains and waves are unchanged.

### The stall of full queues is the start of the replays

The second round blamed the order of a replay. Timelines of the guests' completions showed that every long stall of `host-full-queues.yaml` began at the pause instead. The source forwards
its first outcomes after 2 ms, but they count only once their replays are dispatched. Two things delayed that:

- **Collections.** The destination's heap grows from 20 to 100 MB. An execution trace had three collections in the first 180 ms, which were marking for 90 of them.
- **Page faults.** A destination that has never had such a heap takes them all during the replays. So the first round was the slowest in each of four runs.

From a barrier's announcement until 400 ms after it, an agent's heap may now grow by 192 MiB without a collection. The Prepare of a synchronized attempt says how many requests are pending, and
the destination touches 6 KiB for each, which it frees at the announcement. The table has the ms from the first start of a disk until the last of 15 replays was dispatched, on 32 cores. The roofline is about 6:
1,024 requests at 6 µs, on 15 cores.

| Variant | First round | Later rounds | Stall p50 | Longest stall |
|---|---|---|---|---|
| Youngest replay first | 160 | 72, 83 | 41 | 142 |
| Collection postponed | 133 | 33, 36 | 30 | 126 |
| Both | 166†, 116† | 75†, 29†, 29†, 49† | 35†, 29† | 157†, 90† |

With 8 VMs on 8 cores, touching the heap took the median replay of a first round from 29 ms to 25 and 13.
All three changes then alternated with their parent on 32 cores, in two rounds per run. The interval does not act at the barrier, so the gain beyond the table above is that of touching the heap.

| `host-full-queues.yaml` | Before | After |
|---|---|---|
| Stall p99 | 162, 149, 168 | **36, 32, 44** |
| Stall p50 | 79, 38, 37 | 21, 21, 15 |
| Pause p99 | 3.6, 4.5, 3.6 | 3.2, 3.4, 2.8 |
| Carried requests' p50; p99 | 194, 189, 185; 338, 386, 368 | 145, 143, 144; 279, 275, 275 |

`storm-full.yaml` with 180 VMs ran twice on 4 cores, beside the same build without the two heap changes. Its pause p99 was 46 and 46 against 53 and 67, and its stall p99 391 and 444 against 511 and 995.
Two earlier pairs had the opposite result for the pause, 72 and 86 against 67 and 70, but their builds also differed in other commits. All eight runs were valid. It was not run at full size.

**Cost.** A destination holds up to 12 MiB per VM from Prepare until the announcement, and a storm's agents keep up to 192 MiB of garbage for a second.

### Where the mixed wave's time goes

| Share of 32 cores during the preparation† | | Largest parts |
|---|---|---|
| Agents | 44% | Store links 50%, memory and Prepare 19%, Go's scheduler 12% |
| Store nodes | 30% | Sending replies 18%, handling requests 14% |
| Running guests | 14% | Two thirds are sleeping and waking |
| Sandboxes and new guests | 7% | `pivot_root` walks all threads of the machine: 19% of a sandbox's setup |
| Controllers, idle | 1.5%, 2.5% | |

No function has 6%. The first three are the switch of a task and two wake-ups of another CPU. The machine computes throughout, and all hosts end together at the barrier, so there is no tail.
The load takes about 70% even while it is saturated, which leaves 9 cores for 2,010 × 170 ms: 38 s, and 5 s follow for the barrier's lead and the teardown. The roofline of a handoff's preparation and pre-copy is
12 ms, which would make that 8 s. The pauses need 2,010 × 1.6 ms of 32 cores, or 100 ms, against a roofline of 38. They begin together, so their p99 is that time, and `storm-full.yaml` passes its deadline of 80 ms.

| Attempt | Cores | Wave, s | Request p50 | Databases' stall p99 |
|---|---|---|---|---|
| None | 8 | 21, at 10,800 of 15,000 IOPS | 2,165 | 4,082 |
| | 32† | 71, at 52,400 of 60,000 IOPS | 2,427 | |
| Store nodes at nice -20, not -15 | 8 | 24 | 55 | 1,431 |
| | 32 | 64 | 69 | 3,382 |
| That, and a host that wakes late scans the rings of its busy disks every 8 to 16 ms | 8 | 24 | 68 | 692 |
| | 32 | 46 | 52 | 1,374 |
| The same for all disks | 8 | 20 | 55 | 905 |
| | 32 | 53 | 58 | 4,188 |
| All disks, always every 16 ms | 8 | 18 | 37 | 250 |

These are single runs, and none on 32 cores was valid. **Neither change is shipped.**

- The weight explains the collapse: 150 runnable agents leave a store node 0.9 cores. But at nice -20 the guests wait longer. `storm-large-disks.yaml` on 24 cores had 1,815 requests over 200 ms instead of 210, and on 4 cores
  4,907 and 1,295 instead of 3,102 and 604. Only a machine with many agents beside its store nodes has this problem, and `Nice=-20` in the unit gives that weight.
- Scanning every 16 ms halves the packets, and makes the load a fifth cheaper. But it adds 8 ms to every request, and no signal enables it only when that pays: an agent of nice -10 wakes within 1.4 ms at the median
  on a saturated machine, and at once after an announcement, when the batches matter most. The prototype is the commit "Try batched ring scans and youngest-first replays", which the next one reverts.

## What remains

[The CPU time of a handoff](handoff-cpu-time.md) has the next round, which replaced the interval of 350 ms.

- **The mixed wave, its pauses and `storm-full.yaml`** are short of CPU time on one machine, as counted above. A small program for the sandbox's setup would save about 1.5% of the machine.
- **Fences are one frame per segment**, in one packet and one commit per store node. Encoding and decoding all messages took 1.4% of the agents' and store nodes' CPU time while the fences of `storm-large-disks.yaml` were sent, and
  1.3% before. A frame per node would save less than that, since each segment still checks and records its fence. It was not built.

## Wrong guesses

- The fences were expected to be the main cost of large disks. The echoes were three times as large.
- The wave of 2,010 VMs takes four times as long as its quarter, so a kernel lock was suspected. Spare cores explain it.
- A full-size echo only every 2 s per connection was built and withdrawn: a probe then passes for 2 s after large packets have begun to be lost.
- Sending a replay youngest first was expected to end the stall of full queues. A link sends as fast as the device dispatches, so its queue has nothing to reorder. It is in the same prototype.
