# `disk resize` never returned if its disk was attached or deleted meanwhile

**Found by** a model tester (part `qemu`). The disk had its size, and the command waited.

**Cause.** The call watched only the VM that the disk had at its start.

**Fix.** Each reconciliation of a VM, each change of its disks and each deletion notify the disk's topic.

**Test.** `TestGrowthEndsWhenItsDiskIsAttachedOrDeleted`, and `TestRandomCallsAndRestores`, which fails for a call that is ready without a notification.
