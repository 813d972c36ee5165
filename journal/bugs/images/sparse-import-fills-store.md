# The zeros of an import filled the store

**Found by** a tester (a model) of the clients. An image of 5,000 bytes with `--size 16384GiB` filled three nodes of 400 MiB to 94%, which stopped another VM's writes.

**Cause.** The engine keeps an index record for each 4 MiB of a zero range, and the import requested space only for its data.

**Fix.** It also requests 31 MiB per TiB of the disk. Each node [needs its share](import-that-fits-is-refused.md). A second tester (a model) found that zeros outside holes, as on a block device, take five times that, so each run of them now counts too. The zero ranges remain, since they replace whatever the disk had.

**Test.** `TestImportRequestsSpaceForItsZeroRanges` and `TestZerosOutsideHolesAreCountedAsRecords`.
