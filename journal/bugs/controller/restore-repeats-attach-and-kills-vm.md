# A restored pending attachment was repeated under the same grant

**Found by** a model tester (part `disks`). The disk had been detached since. The host used the same epoch again, and the VM was deposed or stalled.

**Cause.** A restore kept `PlugState`.

**Fix.** A restore clears it and keeps the disk, which the guest may have. The owner's report then decides. An owner may show a disk under the number that the disk has had, since its `AddDisk` may end after the confirmation.

**Test.** `TestRestoreRepeatsNoChangeOfDisks`.
