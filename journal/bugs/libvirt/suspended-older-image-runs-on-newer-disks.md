# An older image with the latest XML ran if its guest had just woken from a suspend

**Found by** a model tester of the clients. The guest read a cached block that the disk no longer had, and then wrote it back.

**Cause.** The check exempted unused rings, whose driver was taken to have read nothing. Linux resets the device at a suspend and keeps its page cache.

**Fix.** Rings that start together with the restored guest must have the checksums of the last stop, used or not. The exemption applies only once libvirt has finished the start, when a driver may create new rings.

A hash of the guest's memory was rejected: other devices write to it after a disk has stopped, and a mismatch would lose the latest image.

**Cost.** At first, this [killed a guest](save-during-driver-start-is-refused.md) that started a driver just after its restore. An older image whose disks were all stopped, as in the suspend itself, still passes if it is given the latest id.

**Test.** `TestARestoreRefusesUnusedRingsThatStartWithTheGuest`.
