# The monitor could resume a released source whose guest had no started disk

**Found by** the model that fixed [the same for other guests](resume-without-lease-runs-two-copies.md). Both copies ran for up to 250 ms.

**Cause.** `cont` asks for no lease, and without a disk to start, QEMU asks the agent nothing either.

**Fix.** If the pause has stopped no disk, the agent sends QEMU SIGSTOP before it hands the guest over, and SIGCONT if it gets the guest back. The instance's state has that for the next agent. libvirt ends the source with SIGTERM, which the agent sees in `/proc` and follows with SIGKILL.

**Not chosen.** Freezing every source. libvirt's last step waits for any open query of the monitor, so a monitoring tool would delay ordinary migrations by 15 s.

**Cost.** That delay for guests without a started disk, and one more round trip in their pause for the id of their image.

**A stop just before the pause.** A driver's reset and a pause send the same messages, so a guest that reset its last disk within 200 ms of the pause was not frozen. But QEMU closes the in-flight region at a reset. The back end now locks QEMU's open file description of it, and a released lock shows the reset. A reload passes that probe on. Without one, as after a reload from 0.4.0, the source is frozen.

**Left.** A guest that clears the device's bus master bit in those 200 ms, without a reset, is only polled. QEMU then stops the disk and keeps the region, so nothing that a back end sees differs from a pause. `TestAReleasedSourceWhoseGuestHasDisabledItsLastDisk` shows it, as `released-source-without-bus-master`. The device's status is only in the monitor, whose use taints the domain.

**Test.** `TestMigrationsOfAGuestWithoutAStartedDisk`, with rollbacks and a crash of the agent. `TestAReleasedSourceDoesNotRunAfterAResetOfItsLastDisk`, `TestAReloadedAgentFreezesNoSourceWithAStartedDisk` and `TestOnlyAFrontEndThatKeepsItsRegionHasNotResetTheDevice`.
