# The advised `vm delete` left another VM that could neither migrate nor stop

**Found by** a model tester (part `operator`). After the deletion, the VM that used the disk kept the reason "has had grant 2, and the copy has 2".

**Cause.** The deletion found no user, and raised the disk's counter to the running copy's grant. A stop named only the recorded grant.

**Fix.** The copy protects the disk, so it is not reconciled. A forced stop also ends a copy that has signed grants and cannot be adopted.

**Test.** `TestDisksOfACopyThatCannotBeAdoptedAreInUse`.
