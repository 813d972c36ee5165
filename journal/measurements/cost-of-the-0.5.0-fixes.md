# What the fixes of release 0.5.0 cost

Each bug's entry has its own cost. These are the ones that a user can notice. Except for the first, they are counts of waits and writes, from the code and its tests.

| Fix | Cost |
|---|---|
| [The read budget](../decisions/read-budget.md) | A longer tail on storage that is slow at random, because most reads ask one replica for the payload first. `slow-tail`'s bystanders have a p99 of 318 ms instead of 287 ([the figures](../decisions/overload-recovery.md#the-slow-tail)). |
| [Disk lists after a restore](../decisions/restored-disk-lists.md) | A VM keeps its first disk for life. After a restore, a grant or deletion of another disk also waits for the first disk's survey. |
| [Snapshot manifests](../decisions/snapshot-manifests.md) | One more sync and report per `snapshot create`. A lying store node can close the records until it is revoked. |
| [Saved images](../decisions/saved-image-fences.md) | Each `virsh start` of a VM that has run waits for one survey of its disks, which needs a quorum of each. Two syncs at each end of a domain. |
| [The socket holder](../decisions/socket-holder.md) | One process of 2.5 MB per domain. After an agent's outage of over 1 s, disks resume 1 s after its return. |
| [Stop records](../decisions/stop-records.md) | A controller's stop takes up to 2 s more beside a silent peer. |
| [Bounded work of the leader](../decisions/bounded-leader-work.md) | A limit of 4,200,000 snapshots. Waiting VMs and disks are polled later in a large fleet, and `HELD` lags. |
| Reboot permits that outlast a restore | One round trip before a host is safe, and one more write per change of a permit. |
| Proof of every patch | One migration and one health period more for a wave over one host. |
| Evidence for a replica's health | Each permit for a store node waits up to 6 s, and at worst 22, and a move of an idle guest's replica up to 10 s. |
| The repair of short logs | A store node's first start reads its whole index. |
| `host confirm-down` asks the store and the agent | Up to 7.5 s beside a silent connection, and 1.5 s more for a host without power. |
| The stop record's marker on tmpfs | Beside a dead machine, a controller's reboot needs an operator, as in 0.4.0. |
| Distrust of restored records | A store node that has restarted since the backup waits for a voter that has not reported, or for its `store confirm-down`. |
| [Attempts start with idle CPU time](../decisions/handoff-cpu-time.md) | A saturated host starts four attempts at once, and then four a second. |
| The queue of clones | A small clone can wait behind large ones. |
| Paged zero runs | A read in a chunk with 16 or more discards may need an index page. |
| [Followers keep the indexes](../decisions/follower-indexes.md) | A follower needs nearly the leader's memory. |
| A leader outlasts a stall of etcd | A failover takes one more read, and 1.5 s more if etcd has no leader then. |
| [A slow leader keeps its term](../bugs/controller/reconnects-depose-leader.md) | A leader that runs but cannot reach etcd is replaced after 4.5 s instead of 1.5. |
| [No crash in a save](../bugs/libvirt/save-in-paused-reconnect.md) | Libvirt hosts with QEMU 11.1, the only version that is tested there, need `--allow-unsafe-vmms`. |
| Drains wait for the networks' verdicts | About 1.5 s at the end of a drain of VMs with NICs |
| `host confirm-down` finds guests without an agent | One idle launcher per ended agent whose guests still run, and UDP from the controllers |
| Zero pages are sent without data | A guest that clears hundreds of MiB pauses for 14 to 65 ms, against at most 13 on 0.4.0. |
| Ejected disks stay out | Two QMP commands in the pause of a VM with a hot-plugged disk, and one failed attempt after an ejection |
| Records open after the loss of an external etcd's leader | Two commits per write batch with several endpoints, so 8 instead of 4 per migration |
| Permits outlast a reboot | One sync before a machine is safe |
| Refused, reset and timed-out connections are no evidence | A permit can take 15 s longer, and a link one more handshake after a timeout. On a path that loses large packets, small requests then stall too. |
| A recovery's plan reads the index | Up to 5 s for the plan, and again for the confirmation |
| `--max-throttle` waits for a long stall | A guest that cannot converge is throttled about 1 s longer before its refusal. |

The new formats are `controller_records` 5, `grant` 4, `handoff_protocol` 4, `store_log` 6 and `store_metadata` 5.

## Healthy waves

Three alternating runs on 32 vCPUs, in milliseconds at p99, with `drainless bench scenarios/NAME.yaml --store-directory /dev/shm`.
The hypervisor withheld CPU time in each commit's first run, and the release's first storm exited with 1. The other runs show no cost.

| Scenario | Figure | 49cfade5 | ae2e85d6 |
|---|---|---|---|
| `paced` | Pause | 6.5, 2.2, 1.9 | 3.4, 2.0, 1.7 |
| | I/O stall | 19.5, 11.2, 9.2 | 13.1, 13.5, 10.1 |
| | Request latency | 10.7, 3.9, 3.8 | 6.8, 4.5, 3.6 |
| `storm-large-disks` | Pause | 60.5, 26.2, 22.5 | 25.0, 23.3, 22.9 |
| | I/O stall | 603, 51, 40 | 71, 42, 37 |
| | Request latency | 273, 24, 17 | 29, 18, 17 |

## After the overload fixes

In alternating runs of de0fd9e0, `brownout` and `full-host` were unchanged.
**`slow-tail` is worse than on 49cfade5:** its bystanders have a p99 of 318 ms instead of 272 to 278, and 5.4% of its requests take over 200 ms instead of 3.4%.
The budget is kept, because without it one scan leaves every host at a second per read for good.

## After the later store fixes

The same method. The hypervisor withheld 715, 114 and 1 s of CPU time in the release's runs, and 120, 4 and 1 s in the others, so only the third runs compare.
The release's first storm was invalid.

| Scenario | Figure | 49cfade5 | ba9328a6 |
|---|---|---|---|
| `paced` | Wave, s | 37.9, 26.3, 19.1 | 23.3, 22.8, 16.7 |
| | Pause | 11.6, 3.8, 1.6 | 4.9, 2.6, 1.7 |
| | I/O stall | 52, 19, 12 | 18, 17, 10 |
| | Request latency | 26.9, 10.0, 4.3 | 10.7, 8.4, 3.6 |
| `storm-large-disks` | Wave, s | 29.3, 22.3, 21.0 | 21.7, 17.7, 16.3 |
| | Pause | 85, 36, 23 | 37, 27, 22 |
| | I/O stall | 1,863, 72, 39 | 130, 46, 38 |
| | Request latency | 1,672, 47, 17 | 99, 31, 21 |
| | Longest request | 2,831, 110, 60 | 243, 141, 92 |

## After the last overload fixes

[The manual](../../docs/performance.md#waves-of-stand-in-guests) has three undisturbed alternating runs of 17e3c547. `many-to-few` has no request over 200 ms and takes at most 7% longer than on 49cfade5, and `brownout` is unchanged.
**`slow-tail`'s share of requests over 200 ms has risen again, from 5.4% to 7.0%.** Its bystanders' p99 is still 318 ms. The steering of reads has changed since de0fd9e0, but the cause was not traced.
