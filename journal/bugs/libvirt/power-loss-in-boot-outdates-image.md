# A power loss in a boot outdated an image, although no guest had run

**Found by** a model that read which refusals `TestSavedImagesUnderRandomFaults` excused.

**Cause.** The agent fenced the disks as soon as it had the right to run the VM, before QEMU existed. Only its report could then tell that no guest had followed.

**Fix.** While the VM has a current image, the fence waits for the first lease or the hook `started`. That also covers the load of a restore.

**Not chosen.** A durable note that the grant is unused, removed before the lease. A host's disk that is rolled back to that note would run old memory on newer disks.

**Cost.** The disks' recovery no longer overlaps QEMU's start.

**Test.** `TestDeferredHoldRaisesNoFence`. The generator models this order, and no test cuts the power of a real host in that interval.
