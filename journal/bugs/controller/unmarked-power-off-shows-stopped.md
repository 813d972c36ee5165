# A guest's power-off was shown as stopped before a disk had its mark

**Found by** a reading of the code by a tester (a model). With no store quorum, an `--auto-restart` VM was `stopped` although older records would restart it.

**Cause.** Only a requested stop waited for its mark.

**Fix.** Such a VM is shown as `stopping` until one disk has the mark. No stop is recorded, so nothing can end a later boot.

**Test.** `TestPowerOffIsShownAsStoppedOnlyOnceItIsMarked`.
