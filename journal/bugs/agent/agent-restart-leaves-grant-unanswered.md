# A destination whose agent had restarted in pre-copy still blocked cold starts

**Found by** a tester (a model) of the controller. The host was later drained and powered off, and `vm reboot` waited for it.

**Cause.** The restarted agent dropped the incoming copy and left it out of its Hello, so the controller [recorded no end](../waves/safe-host-blocks-cold-starts.md) of its grant.

**Fix.** A Hello reports a copy that a restart has dropped. Its grant floor and its end are saved before that, as for any other report.

**Still waits** for the host: an attempt that was cancelled under an earlier release.

**Test.** `TestHostThatWasSafeToRebootBlocksNoColdStart/reboot_after_an_agent_restart`.

**The first fix was incomplete,** as a second reading (by a model) found. A gateway left that report out when it replayed the Hello, so the start still waited if no leader had taken the original one. Its mirror now keeps the report until another of that VM replaces it: `TestReplayedHelloReportsACopyThatAnAgentRestartDropped`.
