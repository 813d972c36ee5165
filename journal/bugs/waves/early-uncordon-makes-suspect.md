# An uncordon during a planned reboot made a patched host a suspect

**Found by** a model that tested the waves. It drained a patched host, rebooted it, and uncordoned it before it was back. The host failed its wave. 0.4.0 does not have the bug.

**Cause.** The rule for [unplanned reboots](quick-crash-of-empty-host-is-missed.md) read the cordon only at the host's return.

**Fix.** A cordon at the disconnection counts too. It costs nothing. A new leader does not know it, and an uncordoned host that stays away for 30 s is a suspect as before.

**Test.** `TestPatchedHostThatIsUncordonedDuringItsPlannedRebootIsNoSuspect`.
