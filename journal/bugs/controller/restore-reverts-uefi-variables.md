# After a restore from before the upgrade, a UEFI VM booted with old variables

**Found by** a model tester (part `leads`). The start succeeded, and the real variables were an orphan disk.

**Cause.** A record without a disk of variables always got a new one.

**Fix.** The disk's id follows from the VM's. A restored VM adopts that orphan before a cold start, and waits while two store nodes are absent, since one id must not get two replica groups. A disk that 0.4.0 has created has a random id, so a backup from 0.3.0 cannot find it: the replicas report no VM with a grant, and host, boot and number do not tell two VMs apart. That case has a test that is expected to fail, as `old-backup-lacks-variables-disk`.

**Test.** `TestStoppedVMFindsTheVariablesDiskThatItsRestoredRecordLacks`.
