# A restored VM booted on a disk that two store nodes had deleted

**Found** by seed 501442 of `TestRandomCallsAndRestores`. It was not tried on real processes.

**How it showed.** `vm delete --force` deleted a VM's disks while two of four store nodes were absent. After the restore of an earlier backup, `vm start` failed with "disk was deleted", and a copy of the VM ran all the same.

**Causes.**

1. A survey needs the quorum of only one segment. The two absent nodes had kept such a quorum, while other segments were gone.
2. A Hello lists no tombstones. The Hello of the second deleting node ended the start's last wait, one round trip before that node answered a configuration with its tombstone. After `store confirm-down` of that node, the VM booted without any race.
3. `advanceStart` then gave up a start whose command it had sent.

**Fix.** A restored disk gets no new user while a segment lacks two reported replicas and one of its voters has a tombstone, or is connected and has not answered (`Disk.MayBeDeleted`). A start that meets a deleted disk first revokes its target.

**Cost.** One pass over the segments of a restored disk for each cold start or operator grant. A disk that one node has deleted needs a second replica of each segment, or `disk recover`, before a start. Its guest would have stalled anyway.

**Test.** `TestRestoredVMDoesNotBootOnADiskThatSomeSegmentsHaveDeleted`. Only the seed reached cause 3.
