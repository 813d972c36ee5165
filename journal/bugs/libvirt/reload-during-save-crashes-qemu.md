# A reload of the agent during a save crashed QEMU 11.1

A model tester found it, in the part `libvirt`. It needed a save that began just after a restart of the agent.

**Cause.** QEMU had then reconnected while paused, so it sent messages during the save. The holder of that time exited at any message, and a reload passed no inert connection on.

**Fix.** The [socket holder](../../decisions/socket-holder.md) serves the inert connections itself, so no event of the agent affects them.

**Cost.** That of the holder.

**Test.** `TestASaveKeepsTheGuestThroughFaults`, and the tests of `socketholder`.
