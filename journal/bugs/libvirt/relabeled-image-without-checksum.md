# An older image with the latest id ran if its rings had no checksum

**Found by** model testers of the libvirt fixes. The rings were not compared if the agent was down at the latest save, had restarted during a paused restore, or if the older guest had no started disk.

**Cause.** The only evidence in the image was what the guest had left in its rings. An agent had to see it at the stop, and again at the first start of a disk, which can follow the guest's first step.

**Fix.** The agent writes [a stamp](../../decisions/saved-image-stamp.md) when the guest resumes, and the hook reads it before the restore returns. Neither step needs an agent at the stop, or a started disk in the image.

**Cost.** That of the stamp. If 0.4.0 has saved the latest image, only the rings are compared, as before.

**Test.** `TestARelabeledImageIsRefusedWhateverItsRings`, on libvirt. It replaces two expected failures of the block device, which no longer makes this decision.

**Open** for a domain without a stamp, as `relabeled-image-without-stamp`. `TestARelabeledImageWithoutAStamp` gives an older image of preallocated memory the latest id, and is expected to fail.
