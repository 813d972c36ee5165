# After a restore, the snapshot of a running VM lacked a disk

**Found by** a tester (a model) of the operator's tools. After the backup, a VM got the first disk of a deleted VM. The restored record cannot take that hardware until the operator deletes the other VM again. Meanwhile `snapshot create --vm` exited with 0, and the ready snapshot had only the recorded disk. 0.4.0 does the same.

**Cause.** An attempt took the disks from the record, and the agent cuts any subset of a guest's disks.

**Fix.** An attempt for a whole VM does not start while the owner's copy has another grant or other disks than the record. The creation fails after its 30 s with the VM's reason, which has the remedy. A snapshot of one disk is still taken.

**Cost.** Such a VM has no snapshot until the operator has followed the remedy.

**Test.** `TestCommandsForTheGuestFailWhileItsCopyCannotBeAdopted`.
