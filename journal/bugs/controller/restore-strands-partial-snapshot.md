# After a restore, one recovered disk made a snapshot's other disks unreadable

**Found by** a tester (a model) who followed the other testers' leads.

**Cause.** A restored snapshot became readable only once a quorum of every disk had reported it, which a disk never does after `disk recover`.

**Fix.** A grant of a restored snapshot needs a quorum of only its own disk.

**Cost.** None.

**Test.** `TestRestoredSnapshotIsReadableBesideADamagedDisk`.
