# `disk clone` reported another disk's success

**Found by** a model tester of earlier leads. The clone was deleted, and an empty disk got its name between two polls.

**Cause.** The command polled by name.

**Fix.** `DiskClone` has the disk's id, which the command compares.

**Cost.** One API field.

**Test.** `TestCloneFailsIfAnotherDiskHasGotItsName`.
