# A cancelled migration made a UEFI guest's next variable abort QEMU 7.2

**Found by** a tester (a model) of QEMU guests, who cancelled migrations a few MiB before the end of pre-copy. A later write of a variable failed QEMU's assertion on `BDRV_O_INACTIVE`, and the VM was lost.

**Cause.** `migrate_cancel` can arrive while QEMU stops the guest. QEMU then inactivates its drives, does not activate them in the status `cancelling`, and resumes the guest by itself.

**Fix.** Before 9.0, the agent stops a UEFI guest before it cancels. QEMU does not resume such a guest, and `cont` activates the drives. Later versions leave at their wait before the save, which precedes the inactivation.

**Rejected.** A `cont` after the cancellation alone: the guest could write before it.

**Cost.** One brief stop for each such cancellation, which no reported pause includes.

**Test.** `TestUEFIVariableCanBeWrittenAfterACancellation`.
