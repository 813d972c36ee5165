# `snapshot list` crashed the leader after a restore

**Found by** a model tester (part `operator`). The snapshot and its disk had been deleted since the backup.

**Cause.** As for [restored-snapshot-crashes-every-leader](restored-snapshot-crashes-every-leader.md).

**Fix.** As there.

**Test.** `TestRestoredSnapshotAndCloneOfDeletedDisksCanBeDeleted`.
