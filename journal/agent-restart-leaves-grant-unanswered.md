# A destination whose agent had restarted in pre-copy still blocked cold starts

**Found by** a tester (a model) of the controller. The host was later drained and powered off, and `vm reboot` waited for it.

**Cause.** The restarted agent dropped the incoming copy and left it out of its Hello, so the controller [recorded no end](safe-host-blocks-cold-starts.md) of its grant.

**Fix.** A Hello reports a copy that a restart has dropped. Its grant floor and its end are saved before that, as for any other report.

**Still waits** for the host: an attempt that was cancelled under an earlier release.

**Test.** `TestHostThatWasSafeToRebootBlocksNoColdStart/reboot_after_an_agent_restart`.

**Open, by a second reading (by a model).** A gateway leaves that report out when it replays the Hello, so the start still waits if no leader took the original one. This case has no test.
