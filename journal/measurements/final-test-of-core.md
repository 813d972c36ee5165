# The final test of the core

A tester (a model) ran the programs as processes on 4 vCPUs of a busy machine, so the runs are weak evidence for latency. It found no lost or wrong data, and three ways in which a store node was released although another did not serve the guest's host:
[an output filter](../bugs/store/egress-filter-gets-permit.md), [a restart or reset](../bugs/store/restart-in-cut-gets-permit.md) and [a path that loses large packets](../bugs/store/mtu-black-hole-gets-permit.md).
All are in 0.4.0 too. The same model fixed them, and no second one has tested the fixes. About a third of the runs below had them.

## What held

| Run | Result |
|---|---|
| 19 runs of an independent checker: 1,280 faults, 1,566 handoffs and 3,441,000 requests, with storms during store faults, 18 store nodes, false confirmations, restores and an upgrade | 14 reported nothing. The other five are explained below |
| A QEMU guest that checks each read and snapshot under random faults, for 1,101,000 requests: nearly full nodes, 18 nodes with 64 TiB, and rollbacks together with their stop record | No wrong read |
| 37 runs of `disk recover` with one survivor or none, some interrupted, between snapshots, rebuilds and growths. A model had every block's expected value | No old data, and no zeros for a lost block |
| One fault at a time beside imports, overlays, restores, clones and migrations, with 856 compared exports: full file systems, write errors, descriptor limits, quick restarts and shifted monotonic clocks | Equal exports. Only migrations to a killed host and growths beyond the largest node were refused |
| 20 to 23 store nodes with 500 disks and snapshots: replacements, a power loss, and the deletion of everything beside two absent nodes | Redundancy returned, the sampled snapshots were intact, and no orphan remained. A mistake in the script left out its check of the disks themselves |
| `store maintenance` beside a cut that was followed by a migration, a cold start, or a restart of the agent, the leader or the third voter | Refused |

## The checker's five reports

| Report | Explanation |
|---|---|
| A wave stayed open | It waited for `wave acknowledge`, as intended. |
| Three segments stayed degraded | A host's power loss, a restart of all nodes and a wipe within 8 s. The documented remedy is `store abandon`. |
| VMs did not start after a restore, in three runs | They had been deleted since the backup. The messages named the documented remedy, which the checker's operator lacks. |
| Pauses of 261 to 1,095 ms in those runs | In two runs, each followed a `vm migrate --handoff drain` whose record the restore lost. The third run's files were not kept. |
| Two copies and wrong data, in that third run | The checker identified VMs by name, and the restore had left two VMs that were created under one name. A deliberate repetition of that gave the same reports, and none once the checker used ids. The original history could not be checked again. |

## Leads

- A node above 90% counts as full only for 5 s after it has refused a write, so another voter of its idle disks is released. The guest's next write still completed; a longer load was not run.
- Not run: a VM that moves, after a voter's release, to a host which cannot reach another voter.
- Not run: a path that corrupts large packets. Its connections end without a timeout, so they need no echo.
- A clone of a snapshot with lost blocks had not failed after 30 s, and `disk list` said only that its import was incomplete.
- Not covered: a physical device, terabytes of data, and hot-plug under faults.
