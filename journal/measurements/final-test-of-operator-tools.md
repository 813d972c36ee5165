# The last test of the operator's tools

A tester (a model) who had not written them ran the daemons of 09da26d2 and of 0.4.0 as separate processes for 40 minutes, on four CPUs of a machine at a load average of up to 250. All guests were stand-ins.

**Found and fixed.** No data was lost. Three finds let a false `host confirm-down` pass, after which a VM ran twice:
[a name with two addresses](../bugs/waves/dual-stack-name-hides-guests.md), [a refused agent](../bugs/waves/refused-agent-hides-guests.md) and [an invalid certificate](../bugs/waves/invalid-certificate-hides-agent.md).
The fourth is [a removed controller that stayed disconnected](../bugs/controller/removed-controller-stays-listed.md). The tester wrote the fixes, and no other tester has had them.

| What ran | Result |
|---|---|
| Six upgrades from 0.4.0 under waves, snapshots, export chains and failovers | Every wave exited with 0, and `check` found nothing. |
| Four waves whose patch was the upgrade, on machines with a controller, a store node and an agent, and then a restore of the earlier backup | No guest was on a patched host, and no disk or record was lost. |
| Five upgrades beside a dead store node, a lost VM, a drained host and missed deletions, with a late return of the old nodes | The lists were unchanged, the old nodes were refused until their upgrade, and disks and snapshots kept their data. |
| 18 restarts of store nodes, each as soon as `cluster status` showed no degraded segment | Guests, exports and cold starts continued without the next node. |
| About 40 commands of each release against a cluster of the other | Only `vm attach --overwrite`, the new flags and, as documented, a plain `wave acknowledge` after an abort were refused, each with its cause. |
| 110 exports in chains by the commands of both releases, across overwrites, growths, the upgrade and 27 restores | `disk restore` and `qemu-img` gave the imported bytes, and each backup replaced the last. |
| The runbook's changes of controllers: nine moves, two additions and two removals, under new records | No acknowledged record was lost, and a wave over the shared machines finished. |
| The runbook's restart beside a dead machine after a power cut, four times, twice in a wave and once with the upgrade | Records, disks and snapshots were intact, also after the machine's return. |
| Three restores of a backup from before all hosts and two or all store nodes were replaced | The nodes corrected the records, and the later data was read. |
| Restores of a backup of either release from before growths, overwrites and snapshots | Exports, clones and chains had the later size and data. |
| The CA's rotation under guests and revocations, and new certificates for revoked nodes without a restart | Every migration completed, and the revoked operators were still refused once both CAs were trusted. |
| Earlier testers' random restores, waves and transfers, six runs of two minutes | Held. |

The whole machine stalled once for about 50 s. Five runs of the upgrading wave and of the replaced fleet failed a step at that moment, and the table omits them. Four later runs of those scripts passed.

**Leads.**

- With an external etcd, a removed controller still counts as disconnected, since nothing says which ones remain.
- `host confirm-down` does not notice the guests of a revoked agent that keeps running. This was only read.
- A start that is cancelled while the launcher forks kills the launcher, so `host confirm-down` no longer notices its earlier guests. This was only read.
- After a restore, a VM that was created again under its name runs as `NAME-ID`, and no command renames it. This was only read.

**Not tested.** Packages and systemd units, QEMU and libvirt guests, an external etcd, and a certificate that really expires.
