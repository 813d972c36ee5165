# After a restore, commands deleted or fenced disks that a running VM used

**Found by** a model tester (part `disks`). A running VM had got a free disk and a stopped VM's disk since the backup. `disk delete` of the first succeeded, and `vm start` of the stopped VM deposed the running one.

**Cause.** One conflict refused the whole adoption, and only a VM without a record protected its disks.

**Fix.** The adoption takes a disk from another record, and every copy's disks are in use whether or not it is adopted. [The design](../../decisions/restored-disk-lists.md) has the rules. The tester's script detaches a first disk, which is refused now, so it was run with a further disk before that one.

**Test.** `TestRestoredVMTakesADiskFromAnotherRecord`, `TestDisksOfACopyThatCannotBeAdoptedAreInUse` and `TestRandomCallsAndRestores`.
