# An image that ended before its tables was imported as zeros

**Found by** a tester (a model) of the operator's tools. The first 160 KiB of a qcow2 file gave a whole disk of zeros, and exit code 0. qcow, VDI and Parallels did the same.

**Cause.** QEMU reads a missing table as zeros, which means unallocated. Such a file has no extent whose bounds could be checked.

**Fix.** The import walks the mapping tables of qcow, qcow2, QED, VDI, Parallels and Bochs, and requires each inside the file. A dynamic VHD must end in its footer.

**Test.** `TestEveryCutIsRefusedOrLosesNothing`.
