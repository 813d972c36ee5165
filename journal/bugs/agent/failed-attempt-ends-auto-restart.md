# A failed migration since the backup ended a VM's automatic restarts

**Found by** a reading of the code (by a model). The VM ran on after `--restore-from`. When a later leader lost it, it did not restart.

**Cause.** Nothing had recorded the attempt's grant, which that leader took for a sign of a stop.

**Fix.** A leader that finds a restored VM with `--auto-restart` running accounts for the grants of its disks at once. After an unmarked rollback it has no such cause, so that VM still needs `vm start`, and says so.

**Test.** `TestFailedAttemptSinceTheBackupDoesNotEndAutomaticRestarts` in `internal/controller/core`.
