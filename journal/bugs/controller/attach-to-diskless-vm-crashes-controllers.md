# One `vm attach` crashed each controller in turn

**Found by** a model tester (part `qemu`). The client repeated the call on every new leader.

**Cause.** As for [vm-without-disks-crashes-leader](vm-without-disks-crashes-leader.md), and a panic ended the process.

**Fix.** As there.

**Test.** `TestPanicInACallEndsTheTermAndDiscardsItsWrites`.
