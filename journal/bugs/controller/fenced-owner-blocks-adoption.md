# After a restore, a fenced copy kept its disk's later user from being adopted

**Found by** `TestRandomCallsAndRestores`, seed 4109589. A host was wrongly confirmed down, its VM was deleted, and another VM got that VM's first disk. After a restore the old copy counted as running, and the remedy was to delete a running VM.

**Cause.** An owner's report spares its disks the survey, so the leader never saw the later fence. A real agent ends such a copy at its next request to that disk, which limits this to seconds.

**Fix.** A copy that cannot be adopted makes the leader survey each running VM that has one of its disks under a lower grant.

Seed 4116040 found that a contested claim waited for a timer of 1 s after its source had returned. That wait is now one of the bounded polls.

**Test.** `TestCopyWhoseFirstDiskAnotherVMHasFencedIsStoppedAfterARestore`.
