# A rate limit outlasts a restore of the controllers

**Found by** [the simulation of disk operations](disk-operations-raced-with-restores.md), whose `checkSettings` allows this case.

**Cause.** `ensureDiskSettingsSent` sends nothing for a disk whose revision is 0, as it is in a backup from before the first change. The host keeps the later limit until the VM migrates or restarts, although the records have none.

**Not fixed.** The controller would have to send the settings after a restore, or adopt the host's. Neither was tried.

**Test.** `TestRunningVMHasTheRecordedLimitAfterARestore` is expected to fail, as `limit-outlasts-restore`.
