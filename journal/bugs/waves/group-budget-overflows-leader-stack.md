# A group's budget overflowed the leader's stack

**Found by** the model tester of waves. A wave with `--max-per-group 2` and notices ended the controller.

**Cause.** A VM stayed among its group's waiting VMs after it had passed a larger budget. Its notice also made it one of the VMs that they wait for, and `isAboutToMove` recursed on it.

**Fix.** A VM leaves that list at each check, and the function does not recurse. No cost.

**Test.** `TestVMThatADrainHasLimitedGetsItsNoticeUnderALargerBudget`.
