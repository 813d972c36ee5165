# QEMU 11.1 crashes when it saves a disconnected disk

A tester (a model) found it by killing the agent during `virsh managedsave`.

**Cause.** In 11.1, `vhost_user_blk_inflight_needed` follows a pointer that the disconnect has cleared. 11.0 reads a zeroed field there, and QEMU's commit c2f4030c42, which is in 11.2, removed the access.

**Fix.** At first, a process held the connections from the guest's stop on, and an agent that was down at the stop was awaited for 20 s. libvirt calls no hook before a save, and ignores a failed release of the lease, so the save cannot be refused. Now each domain has a [socket holder](../../decisions/socket-holder.md) for its lifetime, to which QEMU reconnects while the agent is down.

**Test.** `TestASaveWithoutAnAgent`, which was expected to fail on QEMU 11.1.
