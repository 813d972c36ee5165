# A backup from before an upgrade turned off the holder check

**Found by** a tester (a model) of the operator's tools. `disk delete` destroyed the disk of a VM that ran on a disconnected host.

**Cause.** The check needed a cluster feature that the backup lacked, and the disconnected host kept that feature off.

**Fix.** The features of the disk's own store nodes decide. If they answer no survey, a restored disk waits until every host has reported or is confirmed down.

**Test.** `TestBackupFromBeforeAnUpgradeKeepsTheHolderCheck`. The tester's script passed with this fix. Its setup imports with the current command while 58714f6 leads, which that command now refuses, so the import must use that release's command.
