# Commands could write no file without /proc

**Found by** a model tester of the fixes. Without `/proc`, as in the chroot of an image build, `pki init`, `pki issue` and `disk export` failed with "link ...: no such file or directory", an export only after its whole copy. Release 0.4.0 worked.

**Cause.** [The unnamed temporary file](killed-export-leaves-temporary-file.md) is linked through `/proc/self/fd`.

**Fix.** Without that directory, `atomicfile` creates a named file, as on NFS. `AT_EMPTY_PATH` was rejected, since it needs a capability before Linux 6.10.

**Cost.** One `stat` per replaced file. Without `/proc`, a killed export leaves its hidden file until the next one.

**Test.** `TestFileIsReplacedWithoutProc`.
