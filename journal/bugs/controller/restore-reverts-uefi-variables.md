# After a restore from before the upgrade, a UEFI VM booted with old variables

**Found by** a model tester (part `leads`). The start succeeded, and the real variables were an orphan disk.

**Cause.** A record without a disk of variables always got a new one.

**Fix.** The disk's id follows from the VM's. A restored VM adopts that orphan before a cold start, and waits while two store nodes are absent, since one id must not get two replica groups.

**A disk that 0.4.0 has created** (`old-backup-lacks-variables-disk`) has a random id, and host, boot and number do not tell two VMs apart. But a replica also stores the attempt id of each grant, which all disks of one copy share, and now reports it. Under a backup of an earlier release, a start surveys each orphan once per term, and takes the one of 4 MiB that shares an attempt with the VM's first disk (`uefisearch.go`). If a data disk of that size does too, the start waits until an operator has adopted it.

**What remains.** An export, an import or a snapshot of the stopped VM raises the fence, and a replica then forgets the boot's grant. Nothing links the two disks after that, and neither does a store node of 0.4.0. An orphan that an operator has adopted first is not searched. That case has a test that is expected to fail, under the same name.

**Tests.** `TestStoppedVMFindsTheVariablesDiskThatItsRestoredRecordLacks`, `TestBackupFromBeforeAnEarlierReleaseCreatedTheVariablesDiskFindsIt` and `TestOrphanWithDataIsNotTakenForTheVariablesDisk`.
