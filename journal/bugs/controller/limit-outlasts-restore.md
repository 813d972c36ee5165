# A rate limit outlasts a restore of the controllers

**Found by** [the simulation of disk operations](disk-operations-raced-with-restores.md).

**Cause.** `ensureDiskSettingsSent` sends nothing for a disk whose revision is 0, as it is in a backup from before the first change. The host keeps the later limit until the VM migrates or restarts, although the records have none.

**Fix.** A copy reports whether any of its disks has a limit or has had a change. The leader then sends the settings of all disks. Sending them to every restored VM would have cost a command for each VM, and a lasting flag. An agent of 0.4.0 lacks the field, and keeps the limit as before.

**Test.** `TestRunningVMHasTheRecordedLimitAfterARestore`, `TestRandomCallsAndRestores`, and the simulation's `checkSettings`, which no longer allows the case.
