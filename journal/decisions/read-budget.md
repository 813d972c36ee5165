# A budget for extra read payloads

## Problem

[Reads over slow storage](slow-reads.md) ask every replica for the payload, and so does a hedge. A client cannot tell slow storage from a full link,
so any backlog tripled the traffic and never ended. In `storetest` with links 70% used, a backlog of 1.5 s had grown to 3.4 and 6.4 s after 20 s.

## Choice

Each host has one token bucket of 8 MiB. Ten completed blocks earn one extra block, and time earns 250 KiB a second.

| Rule | Reason |
|---|---|
| A read that starts with all payloads may spend only the upper half. | Uniformly slow storage would otherwise leave nothing for hedges. |
| A hedge is free if the member that owes the payload is disconnected, or has been silent for the hedge delay and the mean latency. | With only the bucket, a deep queue would wait for a frozen replica, and earn nothing meanwhile. A silent member fills no link. |
| A denied hedge steers later reads away, and is tried again. | It keeps the effect of a hedge on a slow replica. |
| Stale, corrupt and refused payloads are free. | The read cannot complete without another. |

Rejected without a run: a larger allowance per second, which adds up over a store node's hosts, and a hedge delay without a cap, which waits for a frozen replica.

[A later test](overload-recovery.md) showed that a tenth is too much at 80% load, and changed which reads may spend it. The figures below precede that.

## Cost

On storage with a slow tail and a mean above 20 ms, about one read in twenty now costs the second fastest replica. The others wait for a hedge.

Three alternating runs on 32 vCPUs, in milliseconds. The new commit has other fixes too, so the difference is not the budget's alone.

| Scenario | Figure | 49cfade5 | 5f23f2a4 |
|---|---|---|---|
| `brownout` | Request latency p99 | 146.6, 145.4, 145.4 | 145.8, 145.5, 145.5 |
| | I/O stall p99 | 148, 147, 147 | 147, 150, 148 |
| | Pause p99 | 2.3, 1.7, 1.4 | 1.8, 1.9, 1.5 |
| `slow-tail` | Request latency p99 | 399, 385, 368 | 424, 418, 415 |
| | The same, of VMs that do not move | 287, 286, 273 | 385, 315, 384 |
| | I/O stall p99 | 19, 19, 20 | 18, 14, 22 |
| | Pause p99 | 2.0, 1.7, 1.7 | 2.0, 2.1, 1.7 |
