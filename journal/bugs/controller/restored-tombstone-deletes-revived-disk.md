# A later backup erased a disk that an earlier one had revived

**Found by** a model tester of the restore fixes, from a lead of two others. A disk was deleted while its store nodes were down. An earlier backup brought it back whole, and a VM wrote to it. The restore of a backup from after the deletion then erased it under that VM.

**Cause.** A confirmation drops pending deletions, but a tombstone is one too until a quorum has applied it.

**Fix.** A restore or confirmation withdraws each tombstone that lists two absent members (`Tombstone.is_withdrawn`). Its replicas are orphans, and a VM that runs on it is adopted, also if that VM has a tombstone. With one absent member, a quorum has deleted the disk, and no records can use it again.

**Cost.** After any confirmation, such a disk must be adopted and deleted again once its nodes return. One new field in controller_records 5.

**The rest** (`restored-tombstone-without-absent-stores`). A tombstone of 0.4.0, or of a leader that had yet to notice the outage, lists no member. So a restore now marks every tombstone (`Tombstone.is_restored`), and the replicas decide (`segments/restoreddeletion.go`). They are orphans until a survey shows their configuration. If two members have a segment, the tombstone is withdrawn. If no segment can have two, because the other members are connected and lack it, the leftovers are deleted. Meanwhile a deleted VM's copy is spared.

That costs one write per tombstone at its first restore, and a survey every 10 s for each leftover whose other member is absent or wiped. Withdrawing every tombstone was rejected: each confirmation would turn the leftovers of every absent node into orphans for good. The tombstone of a cut has the same form, but it deletes no data that was written after the operator's deletion.

**Tests.** `TestRestoredTombstoneSparesADiskWhoseDeletionHadNoQuorum`, `TestRestoredTombstoneSparesADiskWhoseConnectedNodesMissedTheDeletion` and `TestRestoredTombstoneDeletesALeftoverOnceTheOtherMembersHaveReported`.
