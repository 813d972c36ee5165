# A test of the controller's changes for large fleets

A tester (a model) who had not written them ran real controllers for 25 minutes, on 4 CPUs of a machine at a load average of 100 to 210. It found [one bug](../bugs/controller/load-falls-behind-its-watch.md), which is fixed.

| What ran | Result |
|---|---|
| Random commands with 8 restores and 34 failovers by SIGKILL, SIGTERM and SIGSTOP, partly during an upgrade from 0.4.0 | The lists of VMs, disks, orphans, snapshots, store nodes and hosts were equal before and after each failover, apart from times, byte counts and guests' counters. Disks and snapshots kept their data. |
| Unknown snapshots while store nodes leave and return, on this release, on 0.4.0 and on a mix | The same lists, except that this release adopts a snapshot by its manifest. |
| Snapshots of 0.4.0 through two random orders of upgrade, a restore, a new address and a dead store node | All were adopted and ready. Segments without a target were rebuilt 1.1 s after a node was added. |
| Six backups of 109,000 records under writes, from each controller, one by the command of 0.4.0 | Each had every key once, and the changing VMs with their disks. None of these six was restored. |
| `wave plan` for 1,150 simulated hosts during failovers, power losses and drains | No error other than the expected blockers. |
| 20 kills and freezes of the leader, with embedded etcd | A follower led after 1.51 to 1.61 s. |
| An external etcd frozen for 1.2, 2, 3, 4 and 5 s | No term ended. On 0.4.0, two of these stalls each caused two new terms. |
| Six kills of the leader beside a frozen member of an external etcd | A follower led after 2.1 to 7.5 s, and on 0.4.0 after 3.0 to 7.6 s. |
| `fleetbench` with 800 simulated hosts: a wave with two failovers, a backup and a power cut | No failed attempt in the wave. After the power cut no VM was lost or duplicated. |

**Changed tests.** These are as strict as before: `TestPollsShareAQuotaFairly`, `TestOpenSurveysDoNotGrowWithTheFleet`, `TestBackupIsOneRevisionAndItsRestoreResumes`, `TestPagesHaveEachKeyOnce`, the plan test of `admission`, the limits of `TestRandomCallsAndRestores`, the exception for `shareFields`, and the way in which `coretest` starts a term. `expectLastOwner` was read, and no fault was found.

**Not tested.** A stage of more than 256 attempts on real controllers, commands between its steps, and a compaction of the embedded etcd during a load.

**Unexplained.** In one early run a controller ended without a log line at about the time of the harness's SIGSTOP. The harness's shell exited in the same second, and the exit status was not recorded. It did not repeat with the harness in its own session.
