# A qcow2 image with a zeroed table was imported as zeros

**Found by** a tester (a model) of guests, by reading.

**Cause.** A zero entry means an unallocated cluster. `qemu-img check` reports the lost data only as leaked clusters, which the import accepted.

**Fix.** It refuses a qcow2 or QED file with leaks, and names the conversion that drops them.

**Cost.** A file whose writer crashed can have harmless leaks, which look the same. It needs that conversion too.

**Test.** `TestImagesWithZeroedTablesAreRefused`.
