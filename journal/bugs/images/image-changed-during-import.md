# An image that changed during its import gave a corrupt disk

**Found by** a tester (a model) of the operator's tools. After a `cp` onto the source the disk was neither image, and the command exited with 0.

**Cause.** Nothing looked at the source again after it was opened.

**Fix.** The size and time of modification are compared after a conversion, and again before the disk is marked complete. The time of the last status change is not, because renaming a new image over the path changes it and is harmless. A block device is hashed before and after, so it is read three times.

**Test.** `TestChangedSourceIsDetected`, and `TestImportOfAChangingImageFails` for the command.
