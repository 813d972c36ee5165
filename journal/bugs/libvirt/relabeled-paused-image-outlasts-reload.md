# A relabeled older image ran if the agent was replaced while it was restored as paused

**Found by** a model tester of the libvirt fixes. The guest read a cached block that the disk no longer had, and wrote it back.

**Cause.** Only the agent that had imported the saved state kept the rings' checksums through the resume.

**Fix.** Any agent keeps them if the restore is unchecked and it serves QEMU's connection, since the disk then starts before the vCPUs.

After a restart of the agent the rings cannot be compared, since the guest runs for a second before its disks reconnect. [The stamp](relabeled-image-without-checksum.md) covers that.

**Test.** `TestAReplacedAgentChecksTheRingsAtTheResumeOfARestore`.
