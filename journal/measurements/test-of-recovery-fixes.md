# A test of the fixes of recoveries and returned directories

A model tested be84b84e, bba1b55c, a99be403, c75ff6c3 and e7ab569a for 25 minutes on three shared cores, with real processes unless a row says otherwise. Each variant ran once. It found no bug in them.

| Run | Result |
|---|---|
| A replaced directory returns under a guest: without a restore, after one, and before that of either of two backups. Each also beside store nodes or a host of 0.4.0 | No stall with a second node killed, and the export was right |
| It returns as a disk's only copy, also before a restore, or with the only intact copy of a block | All data, as on 0.4.0. Beside nodes of 0.4.0 the recovery was refused, and passed after their upgrade |
| Two recoveries under one restore. The first one's nodes then replace the second's under a migrating guest, also after a further restore | The second one's data |
| The only survivor has 2,000 paged chunks, 3 or 4 of them damaged: without the scrub, with a snapshot, and killed during the plan | The first confirmation completed, and the export listed exactly those blocks. 0.4.0 had no result after 120 s |
| The same with each batch of reads delayed by 400 ms | Each plan took 5.0 s. The third confirmation completed, after the two documented errors |
| 16 overwriting imports on nodes of 160 MiB, each followed by a snapshot of another disk | No failure |
| Seven earlier scripts of restores, index damage and imports, and three variants of two recoveries across the upgrade | Passed |
| Simulation, 30,962 handoffs from seed 94000000 | No violation. Seed 93000735 is a [known stall](../bugs/store/forgotten-start-supersedes-running-owner.md) |
| The audit's one failure of `paced-removal` | [A mistake of the checker](../bugs/testing/audit-takes-late-move-for-unfinished-rebuild.md) |

**Changed tests.** All are as strict as before, except that `recoverTwiceFromAnEarlierRelease` no longer required an upgraded host to stay connected. It does again.

**Leads.**

- Each plan and confirmation reads the index again, and none says that its 5 s have passed before the end. A disk with a large index on a slow device can so need several rounds.
- If the disk is deleted during a plan, the command waits 10 s and then blames the store node.
- Not tried: a wrong clock on real processes, and an index of realistic size.
