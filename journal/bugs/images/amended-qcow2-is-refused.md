# An intact qcow2 file with leaked clusters was refused

**Found by** a tester (a model) of guests. `qemu-img amend -o compat=0.10` drops a bitmap and leaks its clusters. Release 1396873 imported the file.

**Cause.** The [fix for zeroed tables](zeroed-table-imports-zeros.md) refuses every leak.

**Fix.** The file's header keeps the extension that names the directory of its bitmaps. The import follows it to their tables and data, and accepts the file only if those are exactly the leaked clusters. A zeroed table entry leaks one more, so that file is still refused. It was first thought that nothing tells the two apart.

**What no rule can fix.** A writer that dies after a cluster's data and reference count, and before its table entry, leaves an intact file. It has the same bytes as one in which the write had completed and the entry was zeroed later, so whatever accepts the first imports zeros for the second. Those files, and any leak in QED, stay refused, with the conversion that drops the leak.

**Cost.** Only a file with leaks is examined.

**Test.** `TestOnlyTheLeaksOfDroppedBitmapsAreAccepted` and `TestLeakOfACrashedWriterIsRefusedLikeAZeroedEntry`. They replace an expected failure whose leak was of the second kind.
