# A killed export left a hidden temporary file

**Found by** the list of admitted faults (a model).

**Cause.** The temporary file had a name beside the target, and nothing could remove it after SIGKILL.

**Fix.** `atomicfile` creates it with `O_TMPFILE`, and links it only when it is complete and synced. That replaces the library `renameio`, which has no such mode.

**Cost.** One more system call per file. A file system without unnamed files, such as NFS, still gets a named one, and so keeps the fault. So does a kill between the link and the rename.

**Test.** `TestKilledWriterLeavesNoTemporaryFile` and `TestNamedTemporaryFileIsCommittedOrRemoved`.
