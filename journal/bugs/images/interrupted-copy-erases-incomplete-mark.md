# An interrupted copy erased the mark of an incomplete disk

**Found by** a tester (a model) that followed earlier leads. After a second interrupted import and a restore, a VM booted from the adopted disk.

**Cause.** The mark is a fence with the start count 2. Each copy first fenced with the count 1.

**Fix.** A copy of an incomplete disk begins at the count 2.

**Test.** `TestCopyOfAnIncompleteDiskNeverRemovesItsMark`.
