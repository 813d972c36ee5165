# A host with 0.4.0 refused an image that was saved just after a resume

**Found by** a model tester (part `check-images`). The refusal advised removing the image.

**Cause.** An upgraded host changes the image's id at the first start of a disk, and libvirt takes it into the XML only after that resume's job. A save can come first. An upgraded host then goes by the [stamp](../../decisions/saved-image-stamp.md), and a host with 0.4.0 compares only the XML's id.

**Why the old host cannot accept it unasked.** The image from before the resume has the same id in its XML, and that host reads nothing else before its guest runs. The id cannot change earlier either: libvirt holds the domain's lock from the request for the lease until the resume.

**Fix.** While a VM has a current image, the controller's refusal no longer advises a removal, and names the id that the latest image needs. Any host restores it with that id in its XML.

**Test.** `TestAGuestKeepsItsDataInTheVideoWindow` follows that advice, on an upgraded host.
