# A test of the operator's tools at their limits

A tester (a model) who had not written them ran real daemons for 45 minutes, on 4 CPUs of a machine at a load average of 100 to 250. Guests were stand-ins unless stated. It found five bugs, which are fixed:
[a snapshot without one of its disks](../bugs/controller/restored-vm-snapshot-omits-disk.md), [a resize that hung](../bugs/controller/unadopted-vm-ignores-disk-settings.md), [a queued clone that failed](../bugs/controller/queued-clone-loses-its-space.md),
[an overflow of the stall timeout](../bugs/waves/largest-stall-timeout-halts-wave.md) and [empty `problems` during the upgrade](../bugs/waves/earlier-leader-hides-problems.md).

| What ran | Result |
|---|---|
| Three upgrades from 0.4.0 under waves with hooks, snapshots and export chains, with failovers between the releases | Every wave exited with 0, and no patched host had a guest. Snapshots and chains kept their data, and `check` found nothing. |
| Two upgrades under a Linux guest on QEMU with TCG, whose disks were plugged, grown, trimmed, saved and moved | The disks and the restored chains equalled a model. |
| Two runs of restores during waves with running hooks | No patched host had a guest, and no two shared machines were safe together. |
| 129 waves and 1,125 drains, with seven failovers and permits left from evicted waves | The lists were equal after each failover, and the permits held. |
| Exports, imports and clones during failovers, restores, store moves, wipes, restarts, growths and deletions, once with mixed releases | Each had the right data, or failed. |
| About 1,770 snapshots in a rotation of 32, of which store nodes missed up to 40, once with mixed releases | Each returned to three replicas, and the sampled ones kept their data. |
| Six stages of about 2,000 attempts on real controllers with 1,000 simulated hosts, with a pause, abort, uncordon, drain, deletion or failover at their start | No attempt started after a pause or abort had returned, or from a host that had left the wave. |
| A backup and a restarted follower, both frozen for 255 s under writes to embedded etcd | The backup failed and kept the old file. The follower later led with the same lists. It logged no reload, so the freeze may have missed its load. |
| A guest that fills the store during a clone | The clone stopped at 80%, no guest stalled, and it completed intact once space was freed. |
| The limits on names, labels, disks, snapshots and attempts, disks of 64 TiB, and a chain of 1,000 exports | Each was accepted, and one more was refused by name. A VM with new disks can have only 61 characters, since their names add a suffix. `qemu-img` read the chain. |

**Leads.**

- While a restored record cannot take its guest's disks, `wave plan` names no blocker for that VM, although its drain waits.
- After a restore, `snapshot create --vm` saves the old disks of a VM that was created again under its name, since the running one is adopted as `NAME-ID`. This was only read.
- The upgraded command cannot give a stand-in a disk while 0.4.0 leads, which refuses the field `overwrite`.
- A new leader forgets the reservation of a running import. This was only read.
- After an import of 8 MiB into a disk of 64 TiB, a clone and an export each took about a minute, and `store remove` more than two.
- Once its wave is evicted, the permit of a store node names wave `0000000000000000`.

**Not tested.** A wave whose start needs several transactions, a group of 256 VMs, the limits of a cluster's snapshots, libvirt guests, and packages.
