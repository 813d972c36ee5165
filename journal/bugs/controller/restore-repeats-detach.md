# A restored pending detachment took a disk that the guest had got back

**Found by** a model tester (part `disks`). Linux lost a mounted disk without any command.

**Cause.** A restore kept `PlugState`.

**Fix.** As for [restore-repeats-attach-and-kills-vm](restore-repeats-attach-and-kills-vm.md). A confirmation of current records also drops a pending detachment.

**Test.** `TestRestoreRepeatsNoChangeOfDisks`.
