# A hot-detached disk waited for the host that had released it

**Found by** a model tester (part `disks`). Another VM could not start on it while that host was down.

**Cause.** Only the end of a copy recorded the end of a grant.

**Fix.** A completed `RemoveDisk` records it too.

**Test.** `TestDetachedDiskDoesNotWaitForItsFormerHost`.
