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

## Tried and withdrawn

Both were built, and neither was timed alone.

| Change | Why it is not shipped |
|---|---|
| Idle watermarks once a second and aligned per host, not after 100 ms | A sparse write costs three more messages and commits for its watermark, so this is the largest known gain at light load. It also delays the detection of a lagging replica, and seven tests of `storetest` failed. |
| A full-size echo only every 2 s per connection | A probe then passes for up to 2 s after large packets have begun to be lost. |

In a profile of `storm-large-disks.yaml` on a busy machine, system calls were 40% of the agents' steady CPU time and 30% of the store's. Each read also arms a hedge timer that fires after the read has completed.
