# QEMU 11.1 crashes when it saves a disconnected disk

**Open** for one case, as `save-without-agent`. A tester (a model) found it by killing the agent during `virsh managedsave`.

**Cause.** In 11.1, `vhost_user_blk_inflight_needed` follows a pointer that the disconnect has cleared. 11.0 reads a zeroed field there, and QEMU's commit c2f4030c42, which is in 11.2, removed the access.

**What is covered.** An agent that dies after the guest has stopped leaves a process that holds the connections. One that is down at the stop is awaited for 20 s. [The decision](../../decisions/libvirt.md#saved-images) has both.

**What is left.** The agent is down at the stop and does not return in time, or a suspended domain is saved before QEMU has reconnected. libvirt calls no hook before a save, and ignores a failed release of the lease. A longer wait would hold the domain's lock, which blocks `virsh list` too.

**Test.** `TestASaveWithoutAnAgent`. It passes on QEMU 10.0.
