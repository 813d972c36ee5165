# A crash replaced the acknowledgement of a patch

**Found by** a reading of the code by a tester (a model). The core reproduced it with simulated nodes.

**Cause.** After an abort or a timeout, only a pending reboot guarded a host that was safe and unclaimed. A crash during the patch counted as that reboot, so `host uncordon` succeeded with the patch's own reboot ahead.

**Fix.** Such a host is marked in its record. Until `wave acknowledge` or another patch, `host uncordon` needs `--force` and its machine counts as released. The leader cannot tell whether a patch began, so an unclaimed host of a wave with hooks needs that too. A host whose wave ended under an earlier release has no mark.

**Test.** `TestRebootDoesNotReplaceTheAcknowledgementOfAnEndedHost`. `TestRebootEndsTheReleaseOfAStoreNodeAfterItsWave` expected that a restart alone ends such a release, and now requires a refusal until the acknowledgement.
