# A large guest that left a host stretched the pauses of other guests

**Found by** a tester (a model) of the specifications. While a guest of 4 GiB stopped, migrations into its host paused for up to 1 s.

**Cause.** `unix.Munmap` holds a mutex of the whole process while the kernel frees the guest's pages, and the `unix.Mmap` of an incoming guest's memory waited for it.

**Fix.** Guest memory and dirty logs use `unix.MmapPtr` and `unix.MunmapPtr`, which take no mutex. Page table entries are released 2 MiB at a time, so the address space's lock is not held for long either.

**Cost.** None.

**Test.** `TestMappingsBypassTheProcessWideMutex`.
