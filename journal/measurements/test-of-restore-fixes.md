# A test of the fixes to restores, disk lists and snapshot manifests

A model tester ran the daemons as separate processes on three cores. Guests were stand-ins unless stated.

| Run | Size | Result |
|---|---|---|
| Random imports, growths, snapshots with reused names, clones, attachments, migrations, deletions, store removals and wipes, with backups also during commands. Restores with up to two late hosts and two late store nodes, and deletions and starts meanwhile | 55 restores in 4 runs. Two runs began on 0.4.0, upgraded in a random order, and restored a backup of 0.4.0 | Each VM ran, and each disk and snapshot had its contents and size. A fifth run stopped at a restored open attempt, which ends by itself after 15 s. |
| Hot-plugs, growths and migrations of two Linux guests in QEMU, with restores and a late host | 1 run of 330 s | The guests and the records had the expected disks. |
| Growths beside migrations, starts and snapshots, while store nodes were killed or paused | 336 growths, 205 migrations, 175 starts, 194 snapshots | No command failed. |
| Snapshots and migrations while one of three leaders and a store node were killed or paused, then a restore | 306 snapshots, 158 migrations | No command failed, and exactly the 40 undeleted snapshots returned. |
| 448 later snapshots, 32 of them of 16 disks, with one store node absent | 2 restores | All were ready within 4 s. |
| Adoption of VMs whose migration's source is dead | 1 run | Adopted. |
| The earlier scripts of these bugs | 1 run each | They pass, two of them as copies: one detaches no first disk, and one also cuts off the other store nodes for `host confirm-down`. |

Found: `restored-tombstone-deletes-revived-disk`, `second-restore-swaps-snapshot-names` and `dead-store-timeout-allows-deletion`, in journal/bugs/controller.

**Changed tests.** Those of the disk lists, snapshots, K30, `vm start-lost`, `checkQuiescence`, the simulation's settings and snapshots, and the joint rollback are as strict as before. `TestRunningVMHasTheRecordedLimitAfterARestore` had lost its check after a migration, which is back. The changes to `simhost` were not read.

**Leads.** Three were [shown and fixed](../bugs/controller/former-replicas-revive-deleted-snapshot.md).
- By its code, a controller whose clock is behind at a confirmation can have its records closed again by a late store node. That costs a second confirmation and no answer: the node's term cannot be told from that of a later generation, which must close them.

**Not tried.**
- Manifests on full store nodes, libvirt domains and UEFI guests across a restore, and a panic of the leader on real processes.

**Seen.** A paused leader that resumes logs "the records were rolled back" for a store node of the next term. Clients retried, and the records stayed open.
