# After a restore from before the upgrade, a UEFI VM booted with old variables

**Found by** a model tester (part `leads`). The start succeeded, and the real variables were an orphan disk.

**Cause.** A record without a disk of variables always got a new one.

**Fix.** The disk's id follows from the VM's. A restored VM adopts that orphan before a cold start, and waits while two store nodes are absent, since one id must not get two replica groups.

**A disk that 0.4.0 has created** (`old-backup-lacks-variables-disk`) has a random id, and host, boot and number do not tell two VMs apart. But a replica also stores the attempt id of each grant, which all disks of one copy share, and now reports it. Under a backup of an earlier release, a start surveys each orphan once per term, and takes the one of 4 MiB that shares an attempt with the VM's first disk (`uefisearch.go`). If a data disk of that size does too, the start waits until an operator has adopted it.

**Without that link.** An export, an import or a snapshot of the stopped VM raises the fence, and a replica then forgets the boot's grant. A store node of 0.4.0 reports none. The start used to boot with the old variables. It now waits while an orphan of that size may be the VM's, which is any that no other VM's first disk shares an attempt with. The operator runs `disk adopt ID VM/uefi-variables` for the right one, or adopts the others under ordinary names. Taking a sole candidate was rejected: it may be of a VM that was created after the backup.
An orphan that an operator has adopted under an ordinary name counts as other data.

**Tests.** `TestBackupOfAnEarlierReleaseFindsTheVariablesDiskAfterAnExport`, `TestStoppedVMFindsTheVariablesDiskThatItsRestoredRecordLacks`, `TestBackupFromBeforeAnEarlierReleaseCreatedTheVariablesDiskFindsIt` and `TestOrphanWithDataIsNotTakenForTheVariablesDisk`.
