# A BIOS guest that woke before its agent reacted missed every later hot-plug

**Found by** a tester (a model) of the fixes for QEMU and libvirt guests. An RTC alarm woke a Linux guest while its agent was down. A later `vm attach` exited with 0, but the guest got no disk, and `vm detach` timed out. Release 0.4.0 has it too.

**Cause.** A wake-up disables the chipset's general-purpose events. Linux enables them before it calls `_WAK`, so the write went to [unmapped registers](resumed-guest-cannot-power-off.md). The agent's repair enabled only the power button.

**Fix.** `_WAK` and the agent's repair both enable the event of PCI hot-plug, the only one that a VM's devices raise.

**Cost.** None. A guest that an earlier agent has repaired misses hot-plug until its next wake-up or boot.

**Test.** `TestWokenGuestGetsNoPressOfThePowerButton` attaches and detaches a disk, with the table and without it. Both cases fail without the fix.
