# A suspended guest did not have a disk that `vm attach` had given it

**Found by** a tester (a model) of QEMU guests. The command succeeded, and after the wake-up Linux had no such device until a PCI rescan.

**Cause.** `AddDisk` sent `device_add` in any run state. The wake-up resets the chipset, which presumably drops the pending ACPI event.

**Fix.** The controller refuses the attachment before it changes a record, and names `vm migrate`, which wakes the guest. The agent checks QEMU's run state too, since a report can be late. A detachment needs no refusal, because its request is repeated.

**Cost.** Such an attachment is refused. Not covered: a guest that is entering the suspension when the device is added.

**Tests.** `TestSuspendedGuestGetsADiskOnlyAfterItWakes`, `TestAddDiskIsRefusedForASuspendedGuest`.
