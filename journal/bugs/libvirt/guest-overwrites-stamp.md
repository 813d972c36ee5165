# A guest that wrote to the video window lost its saved image

**Found by** a model tester (part `check-images`), as a regression of [the stamp](../../decisions/saved-image-stamp.md). A guest cleared the monochrome text screen. `managedsave` succeeded, and every `start` was refused for "older memory". Release 0.4.0 restores that image.

**Cause.** Only a VGA device covers the window. Without one the guest has RAM there, and the agent wrote the stamp only at a start of a disk.

**Fix.** Each stop of a disk writes it again. QEMU stops the disks after the vCPUs and before it saves the memory. The next start would write the same bytes, so the guest loses nothing more. Cost: one lock and 24 bytes for each disk in a pause.

**Still open,** as `stamp-overwritten-without-disk-stop`: the guest overwrites the stamp, and has no started disk at the save, or the agent is down then. Nobody writes it in those cases. To accept an image without a stamp by its XML would fix that, but a relabeled image of 0.4.0 could then run old memory on newer disks, which is worse. A guest that keeps data in those 24 bytes still loses them.

**Tests.** `TestASaveWithOtherXML`, and the expected failure `TestASaveOfAnOverwrittenStampWithoutAStartedDisk`.
