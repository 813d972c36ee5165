# `vm delete --delete-disks` deleted a disk whose detachment was pending

**Found by** a model tester (part `leads`). The guest had not released it, and the VM had stopped since.

**Cause.** Only the guest or the next boot completed a detachment.

**Fix.** A proven end completes it, and so does any deletion of the VM.

**Test.** `TestStopCompletesAPendingDetachment` and `TestDeletionOfAVMKeepsItsDetachingDisk`.
