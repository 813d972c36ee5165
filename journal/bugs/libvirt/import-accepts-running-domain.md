# `libvirt import` copied the disks of a running domain

**Found by** a model tester of libvirt, with the XML of `virsh dumpxml --inactive`. The guest's later writes were gone at its next start.

**Cause.** The only check was the attribute `id`, which inactive XML lacks.

**Fix.** The command looks for the domain's process and managed save before and after the copies, and compares the images' modification times across all of them. Every import, also `disk import`, refuses an image on which a QEMU holds its write lock.

**Cost.** None. A domain that is started with its old definition after the import has ended still writes to the old images.

**Test.** `TestAnImageThatQEMUMayWriteIsRefused`, and `CheckNotRunning` in the test of the conversion.
