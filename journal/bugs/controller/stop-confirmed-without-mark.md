# Two more stops of an auto-restart VM were confirmed without a mark

**Found by** a tester (a model) of the store, from the code. In tests, `vm stop` succeeded although no replica had recorded it, so [outdated records could have restarted the VM](unmarked-stop-restarts-vm.md).

**Cause.** A voter without its mount counted as gone for good. And `vm start` dropped a pending mark at once, so after a failed start the next stop took the disk for marked.

**Fix.** The stop waits for a missing mount, or for `store confirm-empty`. The mark stays pending until the VM runs.

**Test.** `TestStopWaitsForVotersWithoutTheirMounts`, `TestStartThatNeverBootsLeavesTheStopMarkPending`.
