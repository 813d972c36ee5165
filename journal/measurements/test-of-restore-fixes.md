# Test of the fixes around restores

A tester (a model) ran these on real processes, on a machine under heavy load.

| Case | Result |
|---|---|
| Two restores of one backup with `disk recover`, a return of the nodes in random order, and a third restore | Held in 5 runs, and in 4 with a guest |
| The same from a backup of 0.4.0 | [Lost the later recovery](../bugs/store/old-backup-leaves-recoveries-unordered.md). Held in 4 runs since the fix, and with a first recovery by 0.4.0. Open beside a connected host of 0.4.0 |
| The same with reversed recovery times, in a patched build | [The earlier one wins](../bugs/store/recovery-reuses-generation.md), also under a running guest. Open |
| A rejoin under kills, pauses and migrations, also after a deletion by 0.4.0, and as a recovery's only survivor | Held in 7 runs. `drainless check` passed the two with a guest |
| A first disk that 0.4.0 replaced, on a paused host that the backup lacks | The start waits. 0.4.0 runs the VM twice |
| UEFI variables on a disk that 0.4.0 created after a backup of 0.3.0, under QEMU | Kept |
| 13 commands after a plain restore, with a removed host, or with a dead and restarted store nodes | None took over 3 s. Beside a paused store node, the first cold start under a backup of 0.4.0 took 11 s |
| A VM's snapshot that is pending while its record takes another disk | Refused |
| A saved image that is reported while the records are closed | Restored |
| Random commands around 15 restores, one of a backup of 0.4.0 | Held |
| 25 earlier reproductions | 22 passed. One detaches a first disk, and one upgrades from 0.3.0, which are now refused. The one of a large fleet's power cut timed out on two busy cores |
| `TestRandomCallsAndRestores` (simulated) | Seeds 4,300,000 to 4,319,999 passed at afc2cef3, and 4,320,000 to 4,324,999 at d0781d35 |

**Changed tests.** None is looser: those of two recoveries, of backups of 0.4.0, of a restored snapshot's trust, of a cut without a quorum, of a minority's deletion, of stop markers, of a given-up controller, of an external etcd, of a queued clone, and the generator's remedy.

**Leads without a run.**

- The drop of a damaged replica's cut was only read.
- A connected store node that never answers a survey would hold every cold start under a backup of 0.4.0, and the reason does not name it.
- A third recovery has a higher generation than an abandoned one, which then no longer counts as abandoned when a repair searches former replicas.
