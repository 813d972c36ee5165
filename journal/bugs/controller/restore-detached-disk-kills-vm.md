# A restore killed a VM whose former disk had been used elsewhere

**Found by** a model tester (part `operator`). The leader stopped a running guest when its host connected late, without any command.

**Cause.** The fence of each disk in the record superseded the VM's copies, also that of a disk which had left.

**Fix.** The fence of any disk but the first counts only once all copies are known and the owner has the disk. [The design](../../decisions/restored-disk-lists.md) has the rules. Cost: after a restore, a grant of such a disk also waits for the first disk's survey.

**Test.** `TestFenceOfADetachedDiskStopsNoRestoredVM`, and `TestFenceOfASecondDiskKeepsASupersededCopyFromMigrating` for the opposite mistake.
