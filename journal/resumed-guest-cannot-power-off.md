# A BIOS guest that was once suspended could not power off

**Found by** a tester (a model) of real guests. After a migration had woken the guest, `poweroff` halted it. The VM stayed `running`, and `vm stop` timed out.

**Cause.** The agent [mapped the ACPI registers again](suspended-guest-cannot-stop.md) only for `vm stop`.

**Fix.** It does so within half a second of each wake-up, adoption and arrival, before any next migration or power button. Registers that the guest has moved elsewhere are left alone. A guest that wakes and powers off within that time, or while no agent runs, still halts.

**Test.** `TestGuestThatWasSuspendedCanPowerOff`, on three versions.
