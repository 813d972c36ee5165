# After a restore, a disk could be deleted with its later snapshots

**Found by** a tester (a model) who followed the other testers' leads.

**Cause.** The deletion and the limit of 32 counted only snapshots with a record. `vm delete --force --delete-disks` also checked only at the request, before late store nodes had reported anything.

**Fix.** Both count the reported cuts. The deletion of a VM checks again once the survey has ended, and then leaves the VM stopped and fails. The first deletion after a restore waits for absent voters of a disk without a quorum, also if its VM ran.

**Cost.** That wait, which `store confirm-down` or the node's death ends.

**Tests.** `TestCutWithoutAManifestIsNeverReadableAndProtectsItsDisk`, `TestForcedDeletionOfAVMKeepsTheSnapshotsOfLateStoreNodes`.
