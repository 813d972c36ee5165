# An old leader ignored a wave's stages and late reboots

**Found by** a tester (a model) of the upgrade. Under 58714f6 all hooks started at once, and a host lost a VM in its hook's reboot.

**Cause.** That of [the other ignored options](../controller/old-leader-accepts-new-options.md). The stages are also a default, which no field shows.

**Fix.** The client refuses to start or to claim hosts of a wave while 58714f6 leads.

**Test.** `TestOptionThatTheLeaderWouldIgnoreIsRefused`.
