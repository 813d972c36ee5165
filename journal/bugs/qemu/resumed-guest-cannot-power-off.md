# A BIOS guest that was once suspended could not power off

**Found by** a tester (a model) of real guests. After a migration had woken the guest, `poweroff` halted it. The VM stayed `running`, and `vm stop` timed out.

**Cause.** The agent [mapped the ACPI registers again](suspended-guest-cannot-stop.md) only for `vm stop`.

**Fix.** It does so within half a second of each wake-up, adoption and arrival, before any next migration or power button. Registers that the guest has moved elsewhere are left alone.

**Without an agent** (`woken-guest-halts-without-agent`), a power-off before the mapping wrote to no device, so nothing could find it later. Linux repeats it once, after 10 s, and then halts.

**Second fix.** A BIOS guest now gets an ACPI table with the method `_WAK`, which its system calls at each wake-up. It maps the registers and clears the power button's status. A first form wrote to the memory-mapped configuration space, which SeaBIOS does not restore either. The guest's hardware and the migration stream do not change. Turning off suspend to RAM was rejected, since it removes a documented state.

**Cost.** A guest that booted under an earlier release, or last reset on such a host, depends on its agent until its next boot.

**Tests.** `TestWokenGuestPowersOffWhileItsAgentIsDown`, on three versions. `TestGuestThatWasSuspendedCanPowerOff` hides the table from its guest.
`TestWokenGuestOfAnEarlierReleasePowersOffWhileItsAgentIsDown` does too, and is expected to fail, as `woken-guest-of-earlier-release-halts`. A running guest does not read its ACPI tables again, and its write to no device leaves no trace.
