# After a restore of the controllers, no saved domain could be restored

**Found by** a model tester of libvirt, and as [restore-strands-saved-domain](restore-strands-saved-domain.md) by another. Each `virsh start` waited 30 s for the controller to learn whether the disks had been used.

**Cause.** That wait included `NeedsManualStart`, which only an accepted start clears.

**Fix.** [The fences decide](../../decisions/saved-image-fences.md), and the flag plays no part. Only dropping it would have run old memory on newer disks: a restored record took the end report of grant 1 as current at grant 2, which had run.

**Cost.** An image is still refused if the records lack more than the last snapshot since its save.

**Test.** Two cases of `TestSavedImageOutlastsEverythingButAWrite`, and `TestSavedImagesUnderRandomFaults`.
