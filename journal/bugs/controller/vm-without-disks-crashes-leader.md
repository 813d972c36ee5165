# Two detachments left a VM without a disk, and `vm attach` crashed the leader

**Found by** a model tester (part `disks`). The leader panicked at `Disks[0]`.

**Cause.** A detaching disk counted as one that stays.

**Fix.** The first disk cannot leave. A record without a disk loads, `vm start` names the remedy, and `vm attach` gives it a first disk. [A panic also ends only the term now](../../decisions/panic-ends-the-term.md).

**Test.** `TestRecordsOfAnEarlierReleaseWithoutADiskCanBeRepaired`.
