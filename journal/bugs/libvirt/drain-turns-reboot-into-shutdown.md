# A migration turns `virsh reboot` into a shutdown (open)

**Found by** a model tester of the clients, in 0.4.0 too. If the guest finishes the shutdown of a `virsh reboot` during the copy of a migration or drain, libvirt 12.9 ends the domain 30 s later. The move fails, and the VM is `stopped` until `virsh start`. No data is lost. A reboot from inside the guest is not affected.

**Cause.** It is libvirt's: a domain without drainless disks ends in the same way under `virsh migrate`. The reset needs the domain's job, and gives up after 30 s. The migration never frees that job, even if it is short: QEMU stays in `pre-switchover`, while libvirt reports the domain as running.

**Tried,** with virsh on a real domain:

| Step | Result |
|---|---|
| `domjobabort` or `suspend` once the copy has stalled, as a timeout in the agent would do | The domain still ends. |
| `domjobabort` between the shutdown and the end of the copy | The guest reboots on its source. |

The second was not built. The domain's state does not show that shutdown, and an idle guest's copy can end at once. The agent sees only that the disks stop, as at any reset, so it would abort moves that work today and still lose the race.

**Test.** `TestARebootWhoseShutdownEndsDuringAMigration`, which is expected to fail.
