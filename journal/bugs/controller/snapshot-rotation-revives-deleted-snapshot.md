# A snapshot that was deleted during a maintenance came back as unknown

**Found by** a tester (a model) of large fleets. 100,000 other deletions during a store node's maintenance sufficed.

**Cause.** Tombstones were evicted by count, whether or not each replica had had the deletion.

**Fix.** A cut's tombstone names its disks, and stays while a node lists the cut or a member has not been connected for 30 s. A disk's tombstone had the same bound. It names the members that were absent, and stays until each is connected or removed. At most a million of each kind stay.

**Cost.** `CutTombstone.disk_ids` and `Tombstone.absent_stores`. A leader of 0.4.0 ignores both, and evicts as before.

**Tests.** `TestTombstoneStaysUntilEveryMemberHasDroppedItsCut` and `TestTombstoneOfADiskWaitsForItsAbsentStore`.

**Not done.** The tombstones of VMs are still evicted by count, since no record names the host of an unconfirmed copy.
