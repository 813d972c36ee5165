# A migration of a stopped guest crashed QEMU 11.1 after a restart of the agent

A model tester found it, in the part `libvirt`. `virsh migrate` without `--live` lost the guest if its copy ended before QEMU had reconnected.

**Cause.** [QEMU 11.1 crashes](../qemu/save-without-agent.md) when it saves a disconnected disk. The release of the lease waited for the disks and held them only outside a migration.

**Fix.** An attempt begins only once the agent serves every disk. Every release waits for connected disks, and the [socket holder](../../decisions/socket-holder.md) keeps them.

**Cost.** An attempt in the second after a restart of the agent waits, where it used to fail. The pause has one more message, for which nobody waits.

**Test.** `TestTheDisksStayConnectedThroughFaults`.
