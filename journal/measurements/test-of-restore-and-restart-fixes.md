# A test of the later fixes of restores and restarts

A model that had not written them tested ad7fd9cc, 1956a493, 624f3800, 00dfc4a4, 81a19c11 and fa522434 on real processes, with four shared CPUs.

**Found and fixed:** [pending-detach-boots-unremovable-disk](../bugs/controller/pending-detach-boots-unremovable-disk.md), [restored-stall-names-wrong-remedy](../bugs/store/restored-stall-names-wrong-remedy.md) and [failed-migration-hides-adoption-remedy](../bugs/controller/failed-migration-hides-adoption-remedy.md). None loses data.

| Run | Result |
|---|---|
| `TestRandomCallsAndRestores`, 14,000 seeds from 4006500, at eb75bc2e | 13,999 passed. Seed 4015974 is the third bug, and passes with its fix, as do the 400 from 4015865. Of the passes, 5,074 are counted from the verbose logs of two processes that were stopped for their memory. |
| The 25 scripts of the group `restore` | 23 passed unchanged. A copy of `restore-frees-disks-of-running-vm` passed with a further first disk. A copy of `power-cut-and-confirmation-saturate-leader` passed with `--unknown`, in 95 s of 100. |
| `make test-systemd` | Passed. An earlier run was killed while it built the packages, on saturated CPUs. |
| Random commands around six restores with late nodes, and around four more after a rolling upgrade from 0.4.0 | Passed, with the CLI of 0.4.0 for `vm attach` while the controller was of that release. In an earlier run a stopped agent got SIGHUP when the tester's shell ended. |

**What held.** Starts, migrations, snapshots and resizes after a restore, with a dead or wiped store node. Three orderly restarts beside a dead machine, and the documented steps after the marker was removed. A confirmation with one empty store node. A restore of a backup of 0.4.0. A fenced detachment beside a frozen store node, and after `disk recover`.

**Costs seen.** A guest stalls until `store confirm-down` if one store node is dead since before the restore, and another has restarted since the backup and restarts again. On 0.4.0 it continues. One restart after the restore alone causes no stall. A detachment beside a frozen store node took 11 s.

**Changed tests.** Five of the six are as strict. The generator's final remedy resolves an unresolvable migration if its destination has ever rebooted, also before the attempt, or if it has no recorded destination and any host has. That was wider than its one seed needed. It now requires that the attempt's own destination has rebooted since its start.

**Leads,** since shown and fixed: [a stop marker on a disk](../bugs/controller/accepted-copy-leaves-stop-token-valid.md), [a voter that joined after the backup](../bugs/store/restored-controller-confirms-forgetful-source.md), and [a second confirmation under a backup of 0.4.0](../bugs/controller/replaced-only-disk-runs-vm-twice.md). The search for a variables disk of 0.4.0 was not run with real guests.

## The three scripts that stop in their setup

A model ran a copy of each at 09da26d2, on three shared CPUs.

| Script | Step that its copy needs | Result |
|---|---|---|
| `restore-frees-disks-of-running-vm` | The stopped VM gets another first disk, since that one cannot be detached. | Passed |
| `restore-reverts-uefi-variables` | The upgrade from 0.3.0 passes through 0.4.0, since nodes of 0.3.0 are refused. | Passed, with the disk of variables created by this release, and by 0.4.0 |
| `power-cut-and-confirmation-saturate-leader` | `vm start-lost --unknown` | Passed with 600 hosts: 9,004 VMs ran after 32 s. In another run with the script's 2,000 hosts, all nodes connected and no term was lost, but only 23,013 of 30,004 VMs ran after its 100 s, so it failed. |
