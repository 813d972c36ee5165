# A killed export left a hidden temporary file

**Found by** the list of admitted faults (a model).

**Cause.** The temporary file had a name beside the target, and nothing could remove it after SIGKILL.

**Fix.** `atomicfile` creates it with `O_TMPFILE`, and links it only when it is complete and synced. That replaces the library `renameio`, which has no such mode.

A file system without unnamed files, such as NFS, still gets a named one. Its writer locks it, and the same machine's next writer in that directory removes each such file that is unlocked and not empty. Another machine's are left alone, since NFS may hide its locks, and [so are another mount's](export-deletes-other-files.md).

**Cost.** One more system call per file, and one listing of the directory for a named one. That file stays until the next write. A kill between the link and the rename still leaves a complete file.

**Test.** `TestKilledWriterLeavesNoTemporaryFile`, `TestNamedTemporaryFileIsCommittedOrRemoved` and `TestNamedFileOfAKilledWriterIsRemovedByTheNextOne`. No test has a real NFS server.
