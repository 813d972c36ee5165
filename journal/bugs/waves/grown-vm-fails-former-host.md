# A VM that grew during a patch failed its former host

**Found by** a model tester of the fixes to waves, by reading.

**Cause.** The health check compared the host's memory with the current size of its former VMs.

**Fix.** Each sample keeps the size with which it left.

**Cost.** None.

**Test.** `TestVMThatGrowsDuringAPatchDoesNotFailItsFormerHost`.
