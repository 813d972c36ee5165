# `vm attach` reported success if the VM ended meanwhile

**Found by** a model tester (part `disks`). The next boot lacked the disk.

**Cause.** The call took any state of the disk for success once the VM was inactive, also that of a failed attachment.

**Fix.** It fails for a detaching disk, and waits through a handoff.

**Test.** `TestAttachmentThatFailsBesideAStopIsAnError` and `TestRandomCallsAndRestores`.
