# Completed writes of a UEFI variable are lost at a power loss

**Found by** the audit of the promises, and reproduced by a tester (a model) of the known issues. After 12 writes 1.5 s apart and a power loss 2 s later, the next boot read the eighth.

**Cause.** The flash is a file on tmpfs, and QEMU completes a write at once. The agent reported ten changes, and then one every 30 s.

**Partial fix.** The limit is now the same in bytes, 544 KiB per 30 s, and not in reports. Typical variables compress to about 4 KiB, so each change is sent within 250 ms.

**Still open.** A write is lost if the host loses power before the controller has stored it: for 250 ms, or for as long as the agent or the controller is unreachable. Only a flash on the replicated store would close that. QEMU writes its flash one byte at a time with its global lock held, so a restart of the agent or a stall of the store would then freeze the guest, its NICs and its monitor. That was judged worse, and not built.

**Tests.** `TestEveryChangeOfSmallVariablesIsReportedWithinASecond`. `TestUEFIVariableSurvivesAPowerLossWithoutAnAgent` is an expected failure.
