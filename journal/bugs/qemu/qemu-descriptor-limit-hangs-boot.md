# With the usual descriptor limit, a QEMU VM with many queues never booted

**Found by** a tester (a model) of operators' reports. With a soft limit of 1,024, a VM with 16 disks of 16 queues on QEMU 7.2 was `running`, and its console stayed empty.

**Cause.** Go raises the agent's soft limit, but restores the original one for a child. QEMU opens half of its four descriptors per queue only when the guest starts the disk, so the launch succeeded.

**Fix.** The launcher gives every VMM the hard limit. A launch whose estimate exceeds that is refused, with the setting to raise.

**Cost.** None.

**Test.** `TestProcessGetsTheHardDescriptorLimit`.
