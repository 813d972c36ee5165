# After a restore, two former replicas showed a deleted snapshot as ready

**Found by** a model tester of the restore fixes, by reading, and then shown in `coretest`. Two store nodes were replaced while they were down, a snapshot was deleted, and the records were restored from before both.

**Cause.** Any two reports were a quorum, and the first quorum ended the doubt for good.

**Fix.** Only members count. Two of them make a restored snapshot ready, and only all three end the check, since the records may still name two former ones.

**Also fixed.** An adopted snapshot's manifest did not reach a replica that sent no further report. A disk whose store nodes were all late was called deleted.

**Cost.** While a voter is absent after a restore, the reports of its disks take the slower path.

**Tests.** `TestFormerReplicasDoNotShowADeletedSnapshotAsReady`, `TestAdoptionOfASnapshotGivesEachReplicaItsManifest` and `TestDiskOfALaterSnapshotIsNotCalledDeletedWhileItsStoresAreLate`.
