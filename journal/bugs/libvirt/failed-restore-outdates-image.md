# A failed restore made the saved image unrestorable

**Found by** a model tester of libvirt. `virsh start` failed because the store was still booting, or because of a wrong `--memory`. Every later start said that the disks had been used.

**Cause.** Each try of a cold start takes a grant, and an image was current only while two grant counters were equal.

**Fix.** [The fences decide](../../decisions/saved-image-fences.md). A copy also has the id of the current image from its launch until its first lease, in a boot too, so its end report proves its fence unused.

**Cost.** One survey of the disks before each start of a domain, which adds up to 100 ms. A power loss between the fence of a start and its report still outdates the image.

**Test.** `TestSavedImageOutlastsEverythingButAWrite` and `TestSavedImagesUnderRandomFaults`.
