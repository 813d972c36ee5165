# Console input could hang a VM

**Found by** a tester (a model) of QEMU guests. After Ctrl-C or an agent restart during a paste, the guest answered nothing, and QEMU's main thread was in a read of `qemu.serial.in`.

**Cause.** The agent took back the input that the guest had not read within 100 ms. QEMU reads that FIFO in blocking mode with its global lock held, so it hung if the agent emptied the FIFO between its poll and its read.

**Fix.** The agent never reads the FIFO. It writes at most 256 bytes, only to an empty FIFO, and counts them as accepted. This also covers the QEMUs that already run.

Accepted bytes can now be in the FIFO at a migration, so they move in a chunk of their own, which the source copies with `tee(2)`. QEMU also reads the FIFO after it has saved the UART, which could already lose a key. So input waits while fewer than 64 MiB of a round remain, and the attempt fails if any byte has left the FIFO since the agent last saw the guest running.

**Cost.** Input waits during the last rounds of a migration. A destination of an earlier release cannot load the chunk and does not get those bytes. A QEMU that an earlier agent has already hung stays so until a byte is written to its FIFO.

**Tests.** `TestUnreadConsoleInputStaysInTheFIFO`, `TestConsoleInputThatQEMUReadsAroundItsStopFailsTheAttempt` and `TestUnreadConsoleInputMovesWithTheGuest`.
