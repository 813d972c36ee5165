# An intact qcow2 file with leaked clusters is refused

**Found by** a tester (a model) of guests. `qemu-img amend -o compat=0.10` drops a bitmap and leaks its clusters. Release 1396873 imported the file.

**Cause.** The [fix for zeroed tables](zeroed-table-imports-zeros.md) refuses every leak.

**Open.** A dropped bitmap and a zeroed table entry both leave a counted cluster that has data and no reference, so no attempt was made to tell them apart. The refusal stays, because the earlier bug lost data with exit code 0. Its message names this cause too, and the conversion that makes the file importable.

**Test.** `TestIntactImageWithALeakedClusterIsImported` is expected to fail, as `amended-qcow2-is-refused`.
