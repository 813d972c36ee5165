# A relabeled older image ran if the agent was replaced while it was restored as paused

**Found by** a model tester of the libvirt fixes. The guest read a cached block that the disk no longer had, and wrote it back.

**Cause.** Only the agent that had imported the saved state kept the rings' checksums through the resume.

**Fix.** Any agent keeps them if the restore is unchecked and it serves QEMU's connection, since the disk then starts before the vCPUs.

**Still open** after a restart of the agent, as part of `relabeled-image-without-checksum`. The guest then runs for a second before its disks reconnect, and changes its rings, so a comparison would kill the latest image too. A fix would have to let the paused QEMU reconnect to the agent before the lease, which the inert connections exist to prevent. It was not built.

**Tests.** `TestAReplacedAgentChecksTheRingsAtTheResumeOfARestore`, and the expected failure `TestARestartedAgentChecksTheRingsAtTheResumeOfARestore`.
