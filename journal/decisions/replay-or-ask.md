# Resending carried writes, or asking which have landed

## Problem

After a handoff the destination sends every carried write again, to three replicas. With 1,024 pending writes of 128 KiB that is
384 MiB, although many are durable already and only their replies were lost to the pause. Asking the replicas first might save it.

## What asking needs

Commit 1b97f77 is a working prototype on top of d3c8dc0. It is in the history through a merge that keeps none of its changes.

| Need | Reason | In the prototype |
|---|---|---|
| Identify the write by its version | A guest may change a buffer in flight, so the destination's bytes need not be the source's. | The source exports 24 bytes per unfinished write with the store client's state, inside the pause. |
| Two replicas with that same version | One with the old version and one with the resent one may hold different bytes, and reads would alternate. | The first replica that lacks it makes the write go to all three. |
| An answer from behind the fence | The old write must be durable, and no other old write may follow it. | The question is a read at the new epoch, without a payload. |
| Settling | The new owner's first watermark settles the old epoch. | A write that is asking counts as an unfinished replay, so it holds the watermark back. |
| Order | A resent write takes a higher version than a later, overlapping one that was skipped. | A write that overlaps an earlier replay is always resent. That was 4 to 13% of them. |

The first idea was to compare checksums, which a read already returns, and to export nothing. It is wrong. A block that ends in its own
CRC32C, as some file system metadata does, has the same CRC32C whatever it contains, so a write that never landed would be confirmed.

The prototype passed the store's tests, 2,000 more seeds of the store's simulation, and 100,000 simulated handoffs with faults, in which
replicas answered "landed" 35,783 times and "missing" 18,128 times. It had no independent review, and the store's exhaustive search does not cover it.

## Measurement

2 VMs on 4 hosts and 5 store nodes on tmpfs, all real processes, on 8 vCPUs that other jobs shared. Closed loop, 90% writes, Zipf 0.7 over 1 GiB.
Small is 80% 4 KiB and 20% 16 KiB at depth 1,024; large is 128 KiB at depth 256. Fast storage has no added latency and is saturated. Slow storage adds
150 ms, and 0.5 to 1 s more to 5% of the messages. d3c8dc0 and the prototype alternated three times, with 16 to 80 handoffs per run. All 24 runs were valid
and had no violation. Times are in milliseconds.

| Traffic | Design | I/O stall p50 | I/O stall p99 | Carried latency p50 | Carried latency p99 | Pause p50 |
|---|---|---|---|---|---|---|
| Small, fast | Resend | 54, 51, 48 | 148, 66, 85 | 70, 66, 63 | 191, 165, 188 | 2.7, 2.5, 3.1 |
| | Ask | 50, 47, 41 | 59, 76, 65 | 68, 67, 57 | 200, 194, 144 | 3.3, 3.5, 3.0 |
| Large, fast | Resend | 67, 82, 64 | 109, 99, 105 | 293, 236, 210 | 517, 528, 394 | 1.5, 4.1, 1.9 |
| | Ask | 72, 65, 58 | 91, 95, 77 | 283, 268, 191 | 749, 468, 437 | 2.6, 3.0, 3.0 |
| Small, slow | Resend | 202, 209, 200 | 215, 210, 212 | 245, 239, 232 | 629, 553, 580 | 1.06, 0.93, 1.18 |
| | Ask | 214, 221, 217 | 221, 230, 219 | 254, 248, 235 | 749, 712, 683 | 1.55, 1.43, 1.48 |
| Large, slow | Resend | 213, 198, 214 | 246, 237, 252 | 404, 347, 402 | 913, 831, 966 | 1.62, 1.22, 1.14 |
| | Ask | 188, 176, 186 | 250, 219, 256 | 335, 320, 357 | 973, 977, 984 | 1.90, 1.61, 1.92 |

Temporary counters in the prototype gave the replayed and the landed writes. The payload follows from them: writes times mean size times three.
CPU is host plus store time per request over the whole wave, pre-copy included.

| Traffic | Found landed | Payload per handoff, MiB: resend | Ask | CPU, µs: resend | Ask |
|---|---|---|---|---|---|
| Small, fast | 46, 52, 51% | 15 | 7.8, 7.0, 7.5 | 111, 120, 110 | 108, 117, 108 |
| Large, fast | 12, 16, 11% | 86, 76, 77 | 75, 64, 68 | 1,659, 1,689, 1,571 | 1,720, 1,645, 1,447 |
| Small, slow | 82, 82, 81% | 17 | 3.1, 3.1, 3.2 | 215, 224, 229 | 212, 222, 240 |
| Large, slow | 77, 76, 71% | 85 | 20, 21, 24 | 2,258, 2,379, 2,313 | 2,334, 2,232, 1,976 |

## Findings

- The guess was that asking would double the stall on slow storage. It does not. Injected latency delays the old write and the fence alike, so most old
  writes land first, and the question takes the one round trip that the resend would have taken. It cannot take less, so asking saves bytes and little time.
- Each miss costs a second round trip. On slow storage the carried latency's p99 rose by 18 to 29% for small writes and 2 to 18% for large ones.
- Asking finds least where the bytes matter most. In front of a saturated store, most large carried writes have not left the source yet.
- The pause grew by 0.3 to 0.8 ms on slow storage, where it is least noisy. The likely cause is exporting and indexing the versions, which a tuned
  version could partly defer.
- Asking wins on large writes over slow storage: a quarter of the payload, and a median stall about 25 ms shorter. It still copies each payload out of guest memory.
- On fast storage its stall was lower in five of six pairs, but the carried latency and the CPU time were within the noise.

## Decision

Resending stays. Asking does not shorten the p99 stall on slow storage, and lengthens both the pause and the slowest carried requests. It would also add a second
way to start a device, since an agent restart has no exported versions, and five safety rules. It is worth another look where the network to the store, and
not the store, limits a storm's replay.
