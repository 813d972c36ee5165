# An idle guest with mostly zero memory rolled back in every migration to a busy host

**Found by** a tester (a model) of the known limits. All 10 attempts of a halted guest of 4 GiB missed the pause deadline.

**Cause.** A zero page takes 9 bytes of QEMU's stream, so the sockets held gigabytes of work for the destination. The source's QEMU stopped the guest at the end of its memory, and the pause waited for that backlog.

**Fix.** The source waits for an acknowledgement after every 4,096 zero pages, and the destination gives it once its QEMU has read them. The same case then completed 5 of 5 attempts, with pauses of 17 to 56 ms.

**Cost.** One round trip per 16 to 28 MiB of zero memory. The source's FIFO can still hold 114 MiB of zero pages at the pause.

**Tests.** `TestRoundOfZeroPagesWaitsForTheDestination`, `TestChunkOfZeroPagesIsLoadedOnceQEMUHasReadIt`.
