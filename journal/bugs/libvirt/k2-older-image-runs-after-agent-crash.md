# After a crash of the agent, an older image with the latest XML ran on newer disks

**Found by** a model tester who followed an admitted fault: suspend, kill the agent, save, and restore an image from exactly 65,536 requests earlier with `--xml`.

**Cause.** The rings' checksums were only in the agent's memory, as was the fact that a paused restore had yet to be checked.

**Fix.** Both are in spare bytes of the in-flight log. Each start clears the checksums, or they would match the older image.

The first version kept them until that start, and could have refused the latest image: a guest that resumes before its QEMU has reconnected changes its rings. So they outlast an agent only between a release of the lease and the next grant.

**Cost.** No format changes. If the agent is down at the stop itself, still only the positions are compared.

**Test.** `TestARestoreRefusesAnotherBootWithTheSameRingPositions`, `TestTheNextAgentChecksTheRingsOfAPausedRestore` and `TestARestoreAcceptsRingsThatAGuestHasChangedWithoutItsDevice`.
