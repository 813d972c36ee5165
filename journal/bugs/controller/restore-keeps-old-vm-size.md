# After a restore, a resized VM had its old size and could not migrate

**Found by** a model tester (part `operator`). Each attempt was refused for a page outside the memory.

**Cause.** The adoption took only the disks, and only if their ids differed.

**Fix.** It takes the memory, the vCPUs, the queues, the slots and the bridge too, within the limits of a new VM. A restored former owner must show its assignment as well.

**Test.** `TestRestoredVMAdoptsTheSizeOfItsCopy` and `TestRandomCallsAndRestores`.
