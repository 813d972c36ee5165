# Completed writes of a UEFI variable are lost at a power loss

**Found by** the audit of the promises, and reproduced by a tester (a model) of the known issues. After 12 writes 1.5 s apart and a power loss 2 s later, the next boot read the eighth.

**Cause.** The flash is a file on tmpfs, and QEMU completes a write at once. The agent reported ten changes, and then one every 30 s.

**Partial fix.** The limit is now the same in bytes, 544 KiB per 30 s, and not in reports. Typical variables compress to about 4 KiB, so each change is sent within 250 ms.

**What remained.** A write was lost if the host loses power before the controller has stored it: for 250 ms, or for as long as the agent or the controller is unreachable. Only a flash on the replicated store would close that. QEMU writes its flash one byte at a time with its global lock held, so a restart of the agent or a stall of the store would then freeze the guest, its NICs and its monitor.

**Second attempt.** A write that cannot be saved must fail or wait. Both were tried with plain QEMU 7.2.22 and 11.1.4, and OVMF's first boot:

| Drive of the flash | Result on both versions |
|---|---|
| Fails every write | The firmware boots. QEMU prints 15,641 errors, and `pflash_update` passes none to the guest. |
| An NBD server that is stopped | The guest freezes and the monitor does not answer, until the server continues. |

So the only way to hold back a write freezes the whole VM, which could then be neither migrated nor shut down. A flash on the store would do that whenever its agent is down, and add 15,641 serial writes to a first boot. No fix is possible with this device that also keeps guests running without their agent. Another device would need other firmware.

**Fix.** That conclusion was wrong: only a guest that writes is frozen, and most writes need not wait. The variables are now [on the store](../../decisions/uefi-variables-on-the-store.md).

**Test.** `TestUEFIVariableSurvivesAPowerLossWithoutAnAgent`.
