# A paused QEMU reconnected without end after an agent restart

**Found by** a tester (a model) of the core, also as adoption-adds-five-seconds-to-pause. A paused QEMU 10.0 or 11.1 in a handoff leaked 18 descriptors per second and disk, until its disks could never start again. Its adoption also waited 5 s for all disks to be connected at once.

**Cause.** QEMU starts a disk when it reconnects, even while paused. The agent refused with an error reply, at which these versions disconnect and retry.

**Fix.** The agent acknowledges that start and leaves the device stopped. The resume of an adopted QEMU already stops and starts its disks.

**Cost.** None.

**Test.** `TestPostponedStartIsAcknowledgedAndKeepsTheBases`.
