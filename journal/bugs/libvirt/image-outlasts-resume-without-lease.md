# An image stayed current after its guest had run without a lease request

**Found by** a model tester of the libvirt fixes; 0.4.0 has it too. After `virsh restore --paused` and the monitor's `cont`, the guest wrote its disks and was saved. The first image was then restored again, unedited, and read a cached block that the disk no longer had.

**Cause.** Only libvirt's request for the lease ended the validity of the image's id.

**Fix.** Until a boot or restore has had its lease, the start of a disk stands in for the request, and so does a domain that libvirt shows as running. The guest then also gets a new id, so that its next save can be restored.

**Cost.** If a paused restore reconnects a disk while it has no socket holder, which takes the death of both the agent and the holder, the agent takes that for a resume and completes it.

**Test.** `TestAResumeWithoutALeaseOutdatesTheImage`, with and without a restart of the agent.
