# The controller dropped the image of a domain whose arrival it had not recorded

**Found by** a model tester of libvirt, who killed the controller during a migration and saved the domain on the destination.

**Cause.** The image was taken only from the recorded owner, and before the same report made the destination the owner.

**Fix.** It is taken from the open attempt's destination too, and from any host once the VM is inactive, since [the fences decide](../../decisions/saved-image-fences.md).

**Cost.** None.

**Test.** The case "an unreported arrival" of `TestSavedImageOutlastsEverythingButAWrite`.
