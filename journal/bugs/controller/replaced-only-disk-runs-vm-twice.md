# After a restore, a VM whose only disk had been replaced ran twice

**Found by** a model's review of the causes, in `coretest`. With its host absent, `vm start` booted the record's old disk, and both copies kept running.

**Cause.** The replicas of the old disk knew nothing of the later boot.

**Fix.** `vm detach` refuses the first disk, and names the steps. [The design](../../decisions/restored-disk-lists.md) has the alternatives. A replacement that 0.4.0 has made after a backup is not covered, so take a backup after the upgrade; its test is expected to fail, as `old-backup-lacks-first-disk`.

**Test.** `TestFirstDiskCannotBeReplacedSoARestoredVMNeverRunsTwice`.
