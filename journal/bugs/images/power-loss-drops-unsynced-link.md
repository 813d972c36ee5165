# A power loss dropped a finished export on ext4 without a journal

**Found by** a model tester of the fixes, on a copy of a loop device's image. After `disk export` or `controller backup` had exited with 0, the file was gone, and with `--overwrite` the earlier one too. Release 0.4.0 kept it. So did btrfs, XFS and ext4 with a journal, on Linux 6.18.

**Cause.** [The unnamed temporary file](killed-export-leaves-temporary-file.md) was synced with a link count of zero. After the link only its directory was synced, so `e2fsck` removed the entry.

**Fix.** `atomicfile` syncs the file again after the link. The first sync stays, so that the slow one happens while a kill leaves nothing behind.

**Cost.** One more `fsync`, without data, per replaced file.

**Test.** `TestFileSurvivesAPowerLossWithoutAJournal`.
