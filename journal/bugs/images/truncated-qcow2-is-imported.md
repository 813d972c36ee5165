# A qcow2 file that lacked less than a cluster was imported with zeros

**Found by** a tester (a model) of the operator's tools. A file without its last 60,000 bytes gave a disk with 118 zero sectors, and exit code 0.

**Cause.** The bounds of qcow2 were left to `qemu-img check`, which tolerates less than one missing cluster. QEMU reads beyond the end of a file as zeros.

**Fix.** The extents of `qemu-img map` are checked for every format, as a stream. Compressed clusters have no offset there, so they are checked from the tables. The new test also found a VHDX that was accepted without its last byte, because QEMU rounds a file's size up to a sector. It costs one `qemu-img map` per qcow2 import.

**Test.** `TestEveryCutIsRefusedOrLosesNothing` cuts 17 variants of 9 formats at about 50 offsets each. qemu-img cannot write Bochs, cloop or DMG files, so those have no test.
