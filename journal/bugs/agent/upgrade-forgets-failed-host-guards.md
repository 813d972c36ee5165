# A host that had failed its wave before an upgrade had no guards

**Found by** a reading of the code (by a model). After the upgrade, a retry uncordoned such a host against its operator's cordon, or ran a second hook before the reboot that the first had ordered.

**Cause.** Earlier releases record neither fact, and a missing field was read as false.

**Fix.** Until `safety-records` is enabled, each leader assumes both for a cordoned host that has left a wave unpatched, and stores that before it enables the feature. Such a host needs `host uncordon` after its retry.

**Test.** `TestOperatorCordonFromBeforeAnUpgradeOutlastsARetry`, `TestHookThatFailedBeforeAnUpgradeMayHaveOrderedAReboot` in `internal/controller/core`.
