# A restore of the controllers outdated an image after two snapshots

**Found by** `TestSavedImagesUnderRandomFaults`, once it excused only a power loss inside an image's restore: 1 of 200 seeds.

**Cause.** A snapshot's fence hides the earlier ones. The proof that it hid no write was only in the records.

**Fix.** The snapshot's grant has the id of the image that was current, in its unused boot id. The replicas keep that with the fence, those of 0.4.0 too. It counts only for that disk, and only if no replica knows another user below it.

**Cost.** None. Snapshots of release 0.4.0 have no id.

**Test.** That generator, which then passed the 20,000 seeds from 1,000,000, a case of `TestSavedImageOutlastsEverythingButAWrite`, and `model/savedimage.pml`.
