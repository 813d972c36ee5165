# A BIOS guest that was once suspended could not power off

**Found by** a tester (a model) of real guests. After a migration had woken the guest, `poweroff` halted it. The VM stayed `running`, and `vm stop` timed out.

**Cause.** The agent [mapped the ACPI registers again](suspended-guest-cannot-stop.md) only for `vm stop`.

**Fix.** It does so within half a second of each wake-up, adoption and arrival, before any next migration or power button. Registers that the guest has moved elsewhere are left alone.

**Still open,** as `woken-guest-halts-without-agent`. A power-off before the mapping writes to no device, so nothing can find it later. Linux repeats it after 10 s: with an agent that returned after 3 s, the VM stopped on all three versions. The guest halts if the agent is down for longer (`TestWokenGuestPowersOffWhileItsAgentIsDown`), or if its system writes only once.

**Test.** `TestGuestThatWasSuspendedCanPowerOff`, on three versions.
