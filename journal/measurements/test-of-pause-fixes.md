# A test of the fixes to pauses, clones, zero runs and the start of attempts

A model that had not written them ran real daemons on 4 CPUs of a busy machine, so only comparisons with release 0.4.0 count, not latencies.

| Run | Result |
|---|---|
| About 250 attempts of QEMU guests that verify their own memory, on 11.1 and 10.0: agents of 0.4.0 and new ones, kills, freezes, reloads, and a stream that is slower or faster than the channels | No wrong page |
| 51 attempts of a stand-in with 12 MiB of last pages, at a round trip of 28 ms, between 0.4.0 and reloaded agents, with 12 rollbacks and 19 refusals | No violation in `check` |
| Linux with 10 attached disks, between both releases | Every disk readable |
| 5.8 million random discards, writes and reads with small index caches, from 0.4.0's data on, with kills, wipes and snapshots | Every read and export right |
| 20 clones at once, with killed and frozen nodes and a killed controller | Every copy right, but [slow beside a silent node](../bugs/store/silent-node-slows-queued-clones.md) |
| Guests that rewrite zero pages | [Throttled, or slow to pause](../bugs/qemu/zero-pages-stall-qemu-precopy.md) |
| 90 silent or incomplete handshakes per listener, then 300 more | Each answered within 23 ms |
| A drain of 40 small VMs from busy CPUs, once | 5.8 s, against 1.6 s: the known cost of waiting for idle time |

The changed tests of those fixes are as strict as before. `requireAccounting` allows a third mask only to a set that has one.

**Leads.**
- A channel's marker keeps its load slot while it waits. If over 1 MiB of the stream is late, that could wait 100 ms for the slot. A stream that was 25 ms late did not show it clearly.
- A nearly empty QEMU guest with a hot set of 3.5 MiB was throttled by 78 to 92% at a round trip of 10 ms, against at most 40% by 0.4.0. The round trip dominates its measured rate. It was not measured again after the fix for zero pages.
- Pre-copies of three clusters, one of 0.4.0, stalled at the same time for over 40 s while the machine reported memory pressure. The cause is unknown.
- The sandbox's setup and the keepalives were read, and ran in every launch, but got no faults of their own. Damaged pages with zero entries were not tried.
