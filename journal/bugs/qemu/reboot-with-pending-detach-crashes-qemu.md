# QEMU crashed at a reset with a pending detachment, under a frozen agent that was killed

A model tester found it, in the part `qemu`. QEMU 10.0 and 11.1 had a segmentation fault.

**Cause.** The reset stops the disk, finds it disconnected, and schedules `vhost_user_blk_disconnect`. It then ejects the device, on which that handler runs. This is from QEMU's source, without a backtrace. A request for an ejection cannot be withdrawn.

**Fix.** From that request until the disk has left, a process `drainless-removal-holder` shares the connections. If the agent ends while a message is unread, it fails the stop with an empty reply, keeps the connections for 1 s, and exits.

**Cost.** One process for each pending detachment. After such a kill, the disks reconnect 1.5 s later. A new agent starts the process when the controller repeats the removal.

**Test.** `TestAStopThatWaitsForAKilledAgentFailsWithoutADisconnect`, and the tester's script on real QEMU.
