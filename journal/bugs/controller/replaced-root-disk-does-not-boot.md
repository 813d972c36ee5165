# A VM with cloud-init data did not boot after its root disk was replaced

**Found by** a model tester (part `reports`). Every command succeeded, and the firmware tried the cloud-init disk.

**Cause.** An attached disk is the last one, and the first one boots.

**Fix.** `vm detach` refuses the first disk, and names steps that give the new disk the first position.

**Test.** `TestFirstDiskCannotBeReplacedSoARestoredVMNeverRunsTwice`.
