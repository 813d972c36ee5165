# After a restore, a VM whose only disk had been replaced ran twice

**Found by** a model's review of the causes, in `coretest`. With its host absent, `vm start` booted the record's old disk, and both copies kept running.

**Cause.** The replicas of the old disk knew nothing of the later boot.

**Fix.** `vm detach` refuses the first disk, and names the steps. [The design](../../decisions/restored-disk-lists.md) has the alternatives.

**A replacement that 0.4.0 has made after a backup** (`old-backup-lacks-first-disk`). If the restored records lacked the feature `controller-records-5` (`Feature.is_restored`), a cold start waits until every recorded host has reported or is confirmed down. A backup of this release does not have that wait.
A host that has joined since such a backup is in no record, and no replica of the VM's recorded disks knows it. Nothing links it to the VM, and nothing has to: the first such start of a term surveys every restored disk and every orphan, gives each holder of a grant a record, and waits for those too. It also waits while two store nodes are absent.
`Vm.may_lack_disks` keeps this until the VM runs. Before, a second confirmation lifted the wait, since the records had the feature by then.

**Cost.** One survey of the fleet per term, 64 disks at a time, only under such a backup.

**What no fix can cover** (`old-backup-lacks-all-nodes-of-vm`). The host and every store node of the new disk have all joined since the backup, and are all absent. The leader then has exactly the inputs of a cluster in which nothing has happened. `TestBackupOfAnEarlierReleaseBootsNoSecondCopyIfItLacksEveryNodeOfTheFirst` is expected to fail.

**Tests.** `TestBackupOfAnEarlierReleaseBootsNoSecondCopyBesideAHostThatItLacks`, `TestFirstDiskCannotBeReplacedSoARestoredVMNeverRunsTwice` and `TestBackupFromBeforeAnEarlierReleaseReplacedTheFirstDiskBootsNoSecondCopy`.
