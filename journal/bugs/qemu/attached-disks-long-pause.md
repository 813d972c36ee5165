# Disks from `vm attach` lengthened the pause more than those from `vm create`

**Found by** a tester of QEMU guests (a model).

**Symptom.** A guest with 15 attached disks paused for 93 to 144 ms, against 53 to 81 ms with the same disks from its creation.

**Causes.** The destination's QEMU rebuilds its address spaces for each device that the load maps, so the agent maps them before pre-copy. That missed attached disks twice:

1. It listed only the root bus.
2. It skipped a device with an unmapped region. Linux avoids the ISA aliases in the bridge's 4 KiB of I/O ports, so from the ninth disk on the I/O region stays unmapped. Reading the code had shown only the first cause; the guest's `/proc/ioports` showed this one.

**Fix.** The optional `chunkPCIBridge` has the bridge's bus number, its windows and its disks, and unmapped regions are left out. The guest's hardware is unchanged, so running guests of 0.4.0 gain too.

| Median of 9 pauses, ms | 15 attached disks | Reference |
|---|---|---|
| Before, QEMU 11.1 | 90 | 52 |
| With the bridge | 72 and 78, of which the load took 24 | 48 and 59 |
| With both | 46, of which the load took 1 | 47 |
| With both, QEMU 10.0 | 42 | 40 |

**Cost.** About ten monitor commands per attached disk, before pre-copy. A source or destination of 0.4.0 keeps the longer pause.

**Tests.** `pcibridge_test.go` and `TestOnlyMappedDisksAndNICsArePreloaded` in `internal/vmm/qemu`.
