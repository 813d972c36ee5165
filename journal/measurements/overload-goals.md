# The goals for overload, and what stands in the way

| Goal | Result | In the way |
|---|---|---|
| Many hosts drain onto a few with no request over 200 ms | Met for stand-ins at 8:2, 16:1 and 12:4. Linux guests' clients time out in 4 of 24 migrations, against 3 of 12 on 49cfade5. | Not traced. The emulator's translation after the resume is suspected ([load slots](../decisions/load-slots.md)). |
| No overload outlasts its cause by 10 s | Met in the simulated cases, since [the fixes for links at 80%](../bugs/store/busy-links-recover-late.md) | |
| No term ends at 40,000 hosts | Met for a backup, a rolling restart of one build, the first two minutes with a third of the store nodes dead, and the first nine minutes after a power cut. | [The runs](fleet-outages.md) |
| The wave's own share on separate machines | At most 0.02% of the requests, and a pause p99 of 44 to 53 ms | [The slowest machine, and the kernel](wave-share.md) |
| Pre-copy keeps a share beside a bulk writer | Met for guests from 256 MiB, beside steady writes | [The three causes](../bugs/agent/bulk-writer-starves-precopy.md) |
| `slow-tail` keeps its figures | Missed: 7.0% of its requests take over 200 ms, not 3.4% | [The budget of extra reads](../decisions/overload-recovery.md) explains 5.4%. The rest came with later commits, and is not traced. |
| 40 ms of CPU time before a pause, and `storm-mixed` in 15 s | Missed: about 60 ms, and 41 to 47 s. `storm-full` was not run. | [One machine launches about 110 VMMs a second, and the load takes 29 of 32 cores](../decisions/handoff-cpu-time.md). |
| Unsynchronized `storm-large-disks` has no request over 200 ms | Met in three runs on 32 cores | |
| `full-host` in 4 s, with a stall p99 of 12 ms | Missed: 5 to 6.7 s, and 15 to 21 ms | Its CPU time alone is 3.8 s of all 32 vCPUs. |
| No request over 200 ms at 1% loss | None of 105,580 at 50 IOPS per VM. A higher load was not measured on idle CPUs. | |
| A leader of 16 GiB with seven snapshots per VM | 10.5 GiB with all records, but only 6,000 hosts connected | [Snapshot capacity](../decisions/snapshot-capacity.md) |
| Migrations resume 3 s after the leader's death | Missed: 3.7 to 6.8 s without snapshots, against 5.6 to 6.9 on 49cfade5. Not measured with snapshots. | [A new leader needs 3.4 s to answer](fleet-outages.md#a-failover-in-a-wave), although [followers keep the indexes](../decisions/follower-indexes.md). |
