# A save with the persistent XML could not be restored

**Found by** a model tester of the libvirt fixes, from an earlier tester's lead; 0.4.0 has it too. `virsh save --xml` succeeded, and the restore was refused for lack of an id. XML with an earlier id, as from `dumpxml` before a suspend, did the same.

**Cause.** The id was only in the live XML's metadata. libvirt calls no hook at a save, and its check of the replacement ignores metadata.

**Fix.** A [stamp in the guest's memory](../../decisions/saved-image-stamp.md) identifies the image. Merely accepting an image without an id would have run old memory on newer disks.

**Cost.** That of the stamp. It needs a leader of this release, and a guest that has resumed, migrated or reconnected its disks under it.

**Test.** `TestASaveWithOtherXML`.
