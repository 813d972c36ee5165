# Promises that the documents of 0.4.0 had dropped or weakened

**Found by** a reader (a model) who compared the documents of 0.2.0 and 0.4.0. A second one checked each against the code and its tests.

| Promise | Now | Evidence or reason |
|---|---|---|
| A dead or frozen launcher is replaced | In the guarantees again | `TestFrozenLauncherIsReplaced`, `TestKilledHelperIsReplacedAtNormalPriority` |
| The store serves after a restart with every controller and one voter down | **Cannot hold.** It is a limit in the guarantees. | The host and one peer may both have missed a move. A confirmation by those two lost a write, which ee0c26a8 fixed. See [stop records](../decisions/stop-records.md). |
| A wave whose plan passes finishes | In `waves.md` again, now also for unequal hosts | `TestWaveFinishesIfItsPlanPasses` and its two variants. It is [measured and not proven](../decisions/placement-by-compatibility.md). |
| etcd does not grow with time | In the runbook | The bounds on attempts, ended waves, request ids and revisions. Tombstones have one too. |
| Atomic blocks, "not degraded", "suspicion destroys no data", "a slow store refuses nothing", and that a superseded copy never owns its VM again | In the guarantees again | The history checker, `TestRegistrationFailsForDeadLinksButNotForASlowStore`, `TestPresumedDownCopyStaysSupersededAfterTheLastFailedStart` |
| Nodes upgrade in any order | In `upgrade.md` again | `TestRollingUpgradeFromTheRelease`, with the controllers first and last |
| Host lists, the image directory, key permissions, the bounds on handshakes, `--restore-from`, the order of forwarded frames, the end of a throttle, and the states in which a guest moves | Documented again | The code had not changed. `TestHostListVariantsGiveTheSameNames`, `TestOpenImageStaysInTheImageDirectory`, `TestBackupIsOneRevisionAndItsRestoreResumes`, `TestHelperExitsWithoutRenewals` |
| Work resumes when any majority of the controllers is back | **Cannot hold** after all have died | The absent one may alone know that the others were [rolled back](../decisions/witnessed-records.md). |
| `--restore-from` needs no confirmation | **Cannot hold** | Only the operator knows that no patch runs which the backup lacks. |
| QEMU from 7.2 on is safe | **Cannot hold** | [Its faults](../decisions/compatibility.md) are inside QEMU. |

The same reading listed 18 contradictions between pages, the API's comments and the changelog. In each, one text had omitted an exception that the other gave, and it now has it.
