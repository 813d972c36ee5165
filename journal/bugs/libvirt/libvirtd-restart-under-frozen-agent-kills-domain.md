# A restart of libvirtd killed a domain whose stop waited for a frozen agent

A model tester found it, in the part `libvirt`. `virsh suspend` hung, and after the restart the VM was lost.

**Cause.** QEMU sent its late reply to `stop` to the next libvirtd, which took it for the reply to another command.

**Fix.** If a message of QEMU has been unread for 100 ms and libvirtd has ended, the [socket holder](../../decisions/socket-holder.md) ends the connections, so QEMU replies before the next libvirtd connects. The thawed agent may complete requests after that stop. So it serves the next connection itself and ends it again, at which QEMU reads the rings' positions anew.

**Cost.** After the thaw, the disks reconnect twice. An agent that freezes in the microseconds between reading a message and its reply is not detected.

**Test.** `TestTheDisksStayConnectedThroughFaults`, and `TestOnlyTheEndOfLibvirtdEndsTheWaitForAFrozenAgent`.

**Not chosen.** A watchdog that kills the agent leaves the same loss for a restart within its timeout. Ending the connections while libvirtd lives would let a save go on while the thawed agent still writes the guest's memory.
