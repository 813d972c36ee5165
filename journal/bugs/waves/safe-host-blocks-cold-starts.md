# A host that was powered off as safe to reboot blocked cold starts

**Found by** a tester (a model) of the operator's tools. A VM had been stopped on the host, or a migration to it had been cancelled. While the host was down for its patch, `vm start`, `vm create --attach`, `vm reboot` and automatic restarts waited for it.

**Cause.** The replicas list a grant until a later fence passes it, and a cold start took only a new answer from its holder. The controller discarded the host's report that the copy had ended.

**Fix.** That report binds the boot, because a copy raises the grant floor and its end is saved before it is reported. The disk's record keeps it as a host, a boot and a grant number. The starting host skips exactly those grants among the ones that its registration returns, so a later grant of the same host, or of one to which it handed the VM, still needs an answer, also under outdated records.

**Still waits** for the host: a start on an agent of an earlier release; a grant whose boot ended before it could report; a failed attempt whose end no leader recorded; and the first start after a restore.

**Test.** `TestHostThatWasSafeToRebootBlocksNoColdStart`, `TestReportedEndCoversNoLaterGrant` and `TestEndedGrantsCoverOnlyTheirHostBootAndNumbers`.
