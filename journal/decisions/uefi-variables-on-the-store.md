# UEFI variables are on the store

**Problem.** QEMU completed each write to its flash at once, and the agent sent the contents to etcd later. A power loss
[lost completed writes](../bugs/qemu/uefi-variable-lost-at-power-loss.md), and guests could fill etcd.

**Decision.** Each UEFI VM has a fenced disk, which the agent serves to the flash over NBD. At most one block is buffered, in the
runtime directory. A write that changes a byte other than 0xFF waits for the store, because OVMF commits a variable in that way.

## Options

The numbers are from a prototype with a mock store, one run on each of QEMU 7.2, 10.0 and 11.1.

| Question | Option | Result |
|---|---|---|
| Which writes wait | All | 14,802 round trips in a first boot, and 797,182 in one that compacts the flash |
| | **Commits, and changes of block** | 90 and 103; three for an update |
| QEMU's write of the whole image at `cont` | Write it through | 504 to 510 ms of pause with a store at 500 ms |
| | **Acknowledge it, and compare with the store after the first step** | 1.6 to 5.6 ms |
| A store write in flight at a stop or crash | Trust the comparison | Wrong: it can read that write from its only replica |
| | Recover at each start | A seal and more round trips for every migration |
| | **One byte in the log selects a recovery** | Rare, and needs no replay |
| A commit that races the stop | Carry it | Wrong: the guest would see it complete before it is stored |
| | **It finishes before QEMU's STOP event, and causes a rollback if it has delayed the stop by more than `--max-pause`** | The handoff waits for no store |
| QEMU reads the flash at launch, before the host may fence | Launch only after the fence | A host without firmware would lose the VM instead of refusing it |
| | `--preconfig`, or writing through the debugger's stub | Not tried: the first forbids most of the monitor, and the second needs another protocol |
| | **Launch twice** | Doubles the launch time of a cold start |
| Running guests of e5a5bb6 | Import at the next cold start only | They would stay exposed until a reboot |
| | **Also at the next migration** | The destination's comparison finds an empty disk, and fills it |

The module proxy served neither `github.com/Merovius/nbd` nor `github.com/pojntfx/go-nbd`, so `platform/nbd` has the part of the protocol that QEMU needs.

## What failed

- The first version forgot that the disk has its own slot, and opened it as a block device.
- A concurrent change gave the disk the idle session of a stopped device. Guests that wrote variables still migrated, and idle ones never finished.
- The upgrade test found that a forced stop during an adoption lost the latest variables of a guest without the disk.

## Costs

- A VM and its monitor freeze while its own write waits. A new agent [ends QEMU's wait for its next connection](../bugs/qemu/uefi-write-waits-for-next-retry.md).
- A guest that writes variables continuously on a store slower than `--max-pause` can need several attempts to move.
- The watcher, and the variables in reports and records, stay for guests that e5a5bb6 has booted and that have not moved since.
- Firmware that commits by programming an erased byte would need another rule.
