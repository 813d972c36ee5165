# After a restore, a disk that had moved between recorded VMs was unprotected

**Found by** a model tester (part `operator`). An export, a snapshot, a start or a deletion through the disk's former VM ended the guest that had it.

**Cause.** The leader refused the assignment of the running VM, and indexed none of its disks.

**Fix.** As for [restore-frees-disks-of-running-vm](restore-frees-disks-of-running-vm.md).

**Test.** `TestDisksOfACopyThatCannotBeAdoptedAreInUse`.
