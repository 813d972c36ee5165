# A QEMU VM could not leave a host without a free inode

**Found by** a tester (a model) of the clients. Every attempt was refused with "create .../qemu.stream: no space left on device".

**Cause.** Each attempt replaced the FIFO of QEMU's migration stream.

**Fix.** The launch or the adoption creates the FIFO, and each attempt reuses it. It is empty then, because a migration ends only once both sides have closed it.

**Cost.** One inode per QEMU VM.

**Test.** `TestConsoleInputAndMigrationNeedNoNewInodeOrBlock`.
