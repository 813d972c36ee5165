# A restore with a misspelled socket directory hung

**Found by** a model tester of [the fix for a removed disk](save-after-disk-removal-loses-guest.md), which caused it. `virsh restore --xml` with another directory in a disk's socket path hung, with the VM shown as `running`, until `virsh destroy`. The image could be restored afterwards.

**Cause.** `CheckSpec` took the disk for another server's, and the VM's disk for a removed one. QEMU waits for an absent socket forever.

**Fix.** A socket with the file name of one of the VM's disks must be in the agent's directory. The refusal names the expected path, and libvirt permits that edit. A path that differs in both parts still passes, since a domain may have another server's disk beside a removed one.

**Cost.** None.

**Test.** `TestARestoreIsRefusedOnlyForWhatCanBeCorrected`. On real libvirt the restore is refused at once, and the unedited image then runs.
