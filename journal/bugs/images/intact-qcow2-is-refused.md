# Two kinds of intact qcow2 files were refused as truncated

**Found by** a tester (a model) of the tools. One had extended L2 entries, and the other ended in a cluster that zstd had compressed.

**Cause.** The fix for truncated files required unwritten subclusters to be inside the file, and decoded every last cluster as deflate.

**Fix.** Only extents with data are checked, and a cluster is decoded with the compression type of the header.

**Test.** `TestQCOW2FileMayEndInsideItsLastCluster`.
