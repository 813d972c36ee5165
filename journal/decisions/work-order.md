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

The product has the first two and the long announcement, each bounded. Teardown is deferred only after four pauses at once, so a paced wave does not wait. A replay waits at most 60 ms, since its requests' clients are waiting too. The announcement carries its lead in the byte that e5a5bb6 ignores.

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

## What remains

- **`storm-large-disks.yaml` has little slack.** It passed all four runs on quiet machines, with a longest request of 110 to 166 ms, and failed three with 20% of vCPU wait. Write the machine's memory first: with fresh pages it had 275 requests over 200 ms, and the mixed storm collapsed.
- **The mixed wave** needs about 170 CPU seconds and has 3.5 spare cores. 15 s needs 11, so the load must become a quarter cheaper. A small program for the sandbox's setup would save about 15 CPU seconds.
- **The stall of `host-full-queues.yaml`** comes one storage latency after the pause. The first replay fences the source, while the youngest requests, which nothing forwards, are last in the replay. Sending a replay youngest first should close that gap, but delays the oldest requests if the source dies. Not built.
- **`storm-full.yaml`** rolls back because State waits over 80 ms for a CPU. At a quarter on 8 cores, with disks of 1 TiB, a store node down and the leader killed, it was valid with a pause p99 of 54.

## Wrong guesses

- The fences were expected to be the main cost of large disks. The echoes were three times as large.
- The wave of 2,010 VMs takes four times as long as its quarter, so a kernel lock was suspected. Spare cores explain it.
- A full-size echo only every 2 s per connection was built and withdrawn: a probe then passes for 2 s after large packets have begun to be lost.
