# A guest that used the video window lost its saved image, or its data there

**Found by** a model tester (part `check-images`), as a regression of [the stamp](../../decisions/saved-image-stamp.md). A guest cleared the monochrome text screen. `managedsave` succeeded, and every `start` was refused for "older memory". Release 0.4.0 restores that image.

**Cause.** Only a VGA device covers the window. Without one the guest has RAM there, and the agent wrote 24 bytes of it at each start of a disk.

**A first fix** wrote them at each stop too. The image was still refused without a started disk or a live agent (`stamp-overwritten-without-disk-stop`), and a guest's data in those bytes was still overwritten.

**Fix.** There are six copies of one word, two in each of the three video windows, and each has a checksum. The agent replaces a word, by compare-and-swap, only if it is such a copy or the guest has provably never written it: a VGA device hides it, or its page is a hole in the memory's file of a QEMU that has booted the guest. After a load of the memory a hole proves nothing, since QEMU skips zero pages.

| The guest has overwritten | Its image |
|---|---|
| Some copies | Is identified by the others. |
| All, and a disk has since started or stopped | Gets an id that promises no stamp, and is judged as in release 0.4.0. |
| All, unnoticed | Looks like an older image of release 0.4.0 with replaced XML. The refusal names the id with which the operator confirms it. |

The id of a guest that has started no disk since its boot now overrides only XML without an id, because an older image can have lost its stamps. Refusing that XML too was tried, and refused the latest image of every such guest after `save --xml`.

**Not chosen.**

| Option | Obstacle |
|---|---|
| Refuse a boot without a VGA device | Every headless domain would fail its next autostart. `libvirt xml` cannot print the device, since libvirt refuses a second one. |
| Write only while the vCPUs are stopped, and put the guest's bytes back | The monitor's `cont` announces nothing, so a guest without a started disk would run with the stamp. |
| QEMU's ROM blocks, which a guest cannot write | They are private memory, which needs the right to trace QEMU. |
| Take zeros for free | A guest can have written them. |

**Cost.** A domain without a VGA device has no stamp if its memory is preallocated or on huge pages, or until it has booted under this release. An older image of it to which an operator gives the latest id is refuted only by the rings, as in 0.4.0. No better check exists for such a guest: it can write every byte that the agent can write and that QEMU saves.

**Tests.** `TestAStampReplacesNoByteOfTheGuest`, `TestAGuestKeepsItsDataInTheVideoWindow`, `TestAGuestWithAVGADeviceHasAStampInAllocatedMemory` and `TestASaveWithOtherXML`.
