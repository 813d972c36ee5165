# After a restore, a pending `vm delete --delete-disks` refused the advised remedy

**Found by** `TestRandomCallsAndRestores`, in 4 of 3,000 seeds. The forced deletion waited for good, since another running VM had the disk. That VM's adoption waited for a deletion that keeps the disks, which was refused.

**Cause.** `delete_disks` of a pending deletion could never change.

**Fix.** A deletion that keeps the disks replaces one that waits for the disks' users. The earlier call fails with `ABORTED`.

**Test.** `TestDisksOfACopyThatCannotBeAdoptedAreInUse`.
