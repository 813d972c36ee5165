# A woken guest shut itself down

**Found by** a rerun of a tester's (a model's) script on QEMU 10.0. A migration woke a suspended Linux guest, which then powered off.

**Cause.** QEMU records a wake-up in the status bit of the power button. The guest cannot clear it while SeaBIOS has left the ACPI registers unmapped. If the agent mapped them only after the guest's resume, enabling the button delivered that bit as a press. This was a regression of mapping them after every wake-up, and was never released.

**Fix.** The agent clears the bit first.

**Test.** `TestWokenGuestGetsNoPressOfThePowerButton`.
