# The backup of an empty controller replaced the only good one

**Found by** a tester (a model) of the controllers. A single controller that had lost its data led an empty cluster, and the next scheduled backup exited with 0.

**Cause.** The command never looked at the file that it replaced.

**Fix.** It refuses if that file has a disk of which the new backup has neither a record nor a tombstone. A cluster id was the other option. The comparison needs no new format, works with the backups of earlier releases, and also catches records that were rolled back. It costs one read of the old file, and needs `--overwrite` after more than 100,000 deletions between two backups. Nodes still accept the empty controller, as the recovery without a backup requires.

**Test.** `TestBackupOfLostRecordsReplacesNoGoodOne`.
