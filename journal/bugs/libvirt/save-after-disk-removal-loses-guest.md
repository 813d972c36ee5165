# A domain that was saved after the removal of a disk could not be restored

**Found by** a model tester of the clients, in 0.4.0 too. The guest ejected a disk, or `virsh detach-disk --live` removed it. The save succeeded, and each start failed with `the domain lacks disk`. libvirt refused the advised edit, because it changes the guest's devices. A disk that had returned with other queues did the same. The guest's memory was lost, and no disk data.

**Cause.** A restore got the check of a boot, although nobody can change the devices of an image.

**Fix.** `CheckSpec` lets a restore lack a disk or have other queues. It still refuses what an edit or `vm update` can correct. The fences and the stamp decide whether the image is current, as before. A migration stays refused, since its guest runs on and the disk can be attached again.

**Cost.** None. The restoring host must have the fix.

**Test.** `TestARestoreIsRefusedOnlyForWhatCanBeCorrected`, and `TestADomainIsRestoredAfterAHotPlugOfItsDisk` on real libvirt. A script also restored a domain without either disk, and ones with one queue or rings of 64 and 1,024 entries under fio with pending requests. An older image was still refused.
