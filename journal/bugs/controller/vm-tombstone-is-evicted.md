# A deleted VM kept running once later deletions had evicted its tombstone

**Found by** a developer (a model), beside the same mistake for disks and snapshots. A host is confirmed down while it runs a VM, the VM is deleted, 100,000 disks are deleted, and the host returns. Its copy was not stopped.

**Cause.** Only a disk's tombstone was kept for an absent node.

**Fix.** A VM's tombstone is marked, and stays while any host is absent or reports the VM. The record does not say which confirmed host had the copy.

**Cost.** One field, which a 0.4.0 controller may drop. A large fleet always lacks a host, so these tombstones stay up to the limit of a million, which they share with those of disks. Only a VM that was on a confirmed host, or is still reported, gets one. Those that 0.4.0 wrote are still evicted by count.

**Test.** `TestTombstoneOfAVMOutlastsLaterDeletions`.
