# The history checker and its figures: detailed rules

The edge cases and constants behind `docs/development/history.md`, as of commit 1f105c2. The code is the authority.

## Violations

Each block is checked on its own, as on a physical disk: two concurrent writes may win on different blocks, but every
read of one block must agree on their order. A write that failed may take effect at any later time in its boot.

**Cold starts.** A write that was pending when its guest was lost either took effect before the next boot's first
completion on that disk, or never does. So the first read decides it, and it cannot land on a write of the next boot.
If the earlier boot submits a write after that completion, an acknowledgement of it is a `dual_run` and a
`stale_write_accepted`, and a read of it is a `stale_read`.

**Fences.** Within one store process, the checker tracks each replica's fence itself. Across processes it judges only
quorums, so a node that lost an unsynced fence, or was wiped or rolled back, raises no alarm unless it helps a deposed
owner to a quorum. A segment is *held* once two voting replicas have a durable fence under one configuration. Two
voting replicas that accept a lower write under one configuration are a violation if that configuration is later than
the hold's, if both accepted after the hold, or if one of them accepted after its own fence of that hold.

**Without a shared clock** the checker does not order two boots or two store nodes by time. A write that an earlier boot
completes on another machine then shows only through its data, and so does a quorum under an outdated configuration.

After damage, a fork into two destinations or a rolled-back request counter, the data of that VM is not checked further.

## Figures

Prefill and read-back requests are in no figure. Latency counts from a request's scheduled time. Percentiles are by
nearest rank: exact for the figures with one value per pause, and to three digits for latencies.

| Key | Definition |
|---|---|
| `pause_all_ms` | From the guest's last step to its next one, on whichever host. Between clock domains it is the source agent's measurement. A guest that never resumes has no value, and is a lost guest. |
| `pause_ms` | The same without exempt attempts. A pause that matches no attempt is not exempt. |
| `io_stall_ms` | Per pause, the longest time in which one disk had a read or write due and completed none. It is clipped to a window from 1 s before the pause until 2 s after it or, if later, that disk's first completion after it. A control run has one value per VM and 3 s window. |
| `io_stall_non_exempt_ms` | The same without exempt attempts. |
| `io_stall_brownout_ms` | The same figure from Prepare until the start of that window. |
| `carried_requests` | Per pause, the requests that the device had taken and not completed when its queues stopped. The guest reads that from its rings, as `avail_event` minus `used.idx`. |
| `carried_latency_ms` | The latency of the requests that were pending in the guest at a pause. |
| `request_latency_ms`, `requests_over_200ms` | Of the requests that were scheduled during the measurement and completed. |
| `bystander_latency_ms` | The same for the requests that overlap no attempt of their own VM. |
| `iops` | Completions during the measurement, per second. They are also sampled every 100 ms. |
| `guest_progress_ratio` | Steps per second during attempts, pauses included, over the same VM's rate in the 2 s before its first attempt. VMs are weighted by their time in attempts. |
