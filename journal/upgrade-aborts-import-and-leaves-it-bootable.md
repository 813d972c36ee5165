# The upgrade of the leader aborted an import, and left its disk bootable

**Found by** a tester (a model) of the upgrade. An import that began under 58714f6 failed under the next leader, and a VM could boot from the partial disk.

**Cause.** That release gives a copy no grant number and no mark. The command still renewed grant 0, which a new leader refused.

**Fix.** An import is refused while 58714f6 leads, and an export renews only a grant that has a number.

**Test.** `TestOptionThatTheLeaderWouldIgnoreIsRefused`.
