# After a restore, a VM whose only disk had been replaced ran twice

**Found by** a model's review of the causes, in `coretest`. With its host absent, `vm start` booted the record's old disk, and both copies kept running.

**Cause.** The replicas of the old disk knew nothing of the later boot.

**Fix.** `vm detach` refuses the first disk, and names the steps. [The design](../../decisions/restored-disk-lists.md) has the alternatives.

**A replacement that 0.4.0 has made after a backup** (`old-backup-lacks-first-disk`). If the restored records lacked the feature `controller-records-5` (`Feature.is_restored`), a cold start waits until every recorded host has reported or is confirmed down. A backup of this release does not have that wait.
A host that has joined since such a backup, and is absent, is in no record, and no replica of the recorded disks knows it. Only a survey of every disk in the fleet would name it, and nothing would link it to the VM. So take a backup after the upgrade. That case has a test that is expected to fail, as `old-backup-lacks-first-disk`.

**Tests.** `TestFirstDiskCannotBeReplacedSoARestoredVMNeverRunsTwice` and `TestBackupFromBeforeAnEarlierReleaseReplacedTheFirstDiskBootsNoSecondCopy`.
