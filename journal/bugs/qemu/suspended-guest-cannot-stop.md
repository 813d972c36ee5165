# A guest that was once suspended to RAM ignored `vm stop`

**Found by** the tests of guest states, and reproduced by a tester (a model) of the known issues. After a migration had woken the guest, `vm stop` timed out.

**Cause.** QEMU resets the chipset at a wake-up, and SeaBIOS does not map the ACPI registers again: `info mtree` has no `ich9-pm`, with and without SMM. The power button sets a bit in those registers.

**Fix.** Before it presses the button, the agent reads one of them. If it is unmapped, the agent stops the guest, maps the registers and enables the button through the monitor's port commands, and continues. Turning off suspend to RAM was rejected, since it changes the machine and helps no running guest.

**Cost.** A pause of milliseconds in `vm stop`, for such a guest. One that is still suspended needs `--force`. [A later fix](resumed-guest-cannot-power-off.md) moved the repair to the wake-up.

**Test.** `TestGuestThatWasSuspendedObeysThePowerButton`, on three versions.
