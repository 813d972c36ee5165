# A guest took no console input while its host's runtime directory was full

**Found by** a tester (a model) of the clients. `vm console --interactive` ended with "no space left on device".

**Cause.** The fix for repeated console input saved the recent request ids through a new file before each input.

**Fix.** The launch allocates the first page of `console.requests`. The file is a ring buffer that is updated in place, and wraps early if it cannot grow.

**Cost.** One page per QEMU VM. While the directory is full, a restarted agent may know only the last 256 ids.

**Test.** `TestConsoleInputAndMigrationNeedNoNewInodeOrBlock`.
