# An intact qcow2 file with leaked clusters was refused

**Found by** a tester (a model) of guests. `qemu-img amend -o compat=0.10` drops a bitmap and leaks its clusters. Release 1396873 imported the file.

**Cause.** The [fix for zeroed tables](zeroed-table-imports-zeros.md) refuses every leak.

**Fix.** The file's header keeps the extension that names the directory of its bitmaps. The import follows it to their tables and data, and accepts the file only if those are exactly the leaked clusters. A zeroed table entry leaks one more, so that file is still refused. It was first thought that nothing tells the two apart.

**What no rule can fix.** A writer that dies after a cluster's data and reference count, and before its table entry, leaves an intact file. It has the same bytes as one in which the write had completed and the entry was zeroed later, so whatever accepts the first imports zeros for the second. Those files, and any leak in QED, stay refused, with the conversion that drops the leak.

**Still open.** A second tester (a model) found that QEMU removes that extension when it opens the amended file for writing. The file is then refused as before, in all 172 random cases. Only the contents of its leaked clusters could tell them from lost data, and a guest chooses those, so no attempt was made. `TestAmendedImageIsImportedAfterAWrite` is expected to fail, as `amended-qcow2-is-refused`.

**Cost.** Only a file with leaks is examined. At first every leak was parsed before the extension was looked up, so the refusal of a 128 GiB file with a zeroed L1 table took 9.9 s of CPU time and 625 MiB, against 1.6 s and 368 MiB. Now only a file with that extension pays this (`TestLeaksOfAFileWithoutBitmapsAreNotParsed`).

**Test.** `TestOnlyTheLeaksOfDroppedBitmapsAreAccepted` and `TestLeakOfACrashedWriterIsRefusedLikeAZeroedEntry`. They replace an expected failure whose leak was of the second kind.
