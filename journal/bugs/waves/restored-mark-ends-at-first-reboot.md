# After a restore, a reboot during a hook allowed VMs or a second hook

**Found by** a tester (a model) of the controller, with real processes.

**Cause.** The release mark restored the pending reboot, but not the open hook.

**Fix.** The mark has the hook's claim and runner while the hook is open, and a leader that lacks the mark reopens that claim. The runner's report or `wave acknowledge` ends it. That costs two more messages to the agent for each hook, and nothing waits for them.

**Not covered.** A host of an `--acknowledge` wave that has no claim. It is a case of `TestRestoreKeepsTheGuardsThatNoMarkReports`, which is expected to fail.

**Test.** `TestRebootAfterARestoreDoesNotEndAnOpenHook`. `TestHostWithAnOpenHookGetsNoVMAfterARestore` had expected an uncordon during the hook to succeed, and now ends the hook first.
