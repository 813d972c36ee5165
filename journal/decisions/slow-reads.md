# Reads over slow storage

## Problem

A read asked one replica for the payload. A replica also sent it unasked if the fault injector had delayed the request, so in the
benchmark a read cost the second fastest replica. Real storage never set that field: there a late payload cost a hedge delay of up
to 80 ms and then a second round trip. That code is deleted.

## Measurements

`storetest` on its virtual clock: 20,000 reads of one block, one at a time. 5% of the requests get a further delay of 0 to 1 s.
"Every request" delays all requests, as a slow network or node does. "Payloads" delays only those that ask for data, as a slow
disk does, since versions come from memory. One run each; the schedule is seeded.

| Slow | Latency | After the deletion: p99 ms, over 200 ms, payloads per read | All asked for the payload |
|---|---|---|---|
| Every request | 5 ms | 62, 110, 1.06 | 46, 98, 1.14 |
| Every request | 30 ms | 140, 115, 1.09 | 30, 94, 3.00 |
| Every request | 140 ms | 360, 957, 1.09 | 140, 116, 3.00 |
| Payloads | 5 ms | 26, 21, 1.05 | 26, 29, 1.09 |
| Payloads | 30 ms | 110, 3, 1.09 | 30, 94, 3.00 |
| Payloads | 140 ms | 220, 971, 3.00 | 140, 116, 3.00 |

One cell is worse: with 30 ms disks, 94 reads pass 200 ms instead of 3. A replica that is asked for the payload answers only once it
has it, so two slow disks now delay a read, where the hedge needed one fast disk. Separate requests for versions and payload would
avoid that at twice the messages; that was not built.

## Choice

A session asks every replica for the payload while its mean read latency is at least 20 ms, or unknown, as for a replay.

A client cannot tell slow storage from overloaded storage, where three payloads make things worse, so the redundancy is bounded.

| Bound | Result |
|---|---|
| 64 pending blocks per disk | Dropped. A database with 600 reads a second at 140 ms has about 134 pending. |
| 8,000 blocks a second per disk, at most 2,048 pending, reads of at most 64 KiB | Chosen. It covers a full queue at 150 ms, and a sixth of the reads of a disk that saturates the store at 50,000 a second. |

Reads beyond the bound hedge as before. The cost in throughput on a saturated store was not measured.
