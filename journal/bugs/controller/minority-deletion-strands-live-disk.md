# After a restore, one store node's old deletion made a running VM's disk unusable

**Found by** a tester (a model) of the operator's tools. A deletion reached one of three voters. After a restore the VM ran on the other two. When the third returned, the disk was shown as deleted, and the writes since the restore could not be read.

**Cause.** The leader dropped a disk's groups on one member's report. A deletion needs no quorum, so it need not intersect the survey of a start.

**Fix.** A disk counts as deleted once a quorum of some segment has deleted it, which excludes a start since the restore. Any other node with a tombstone is a member to replace, and no target for that disk. The tombstone stays, so with three store nodes the disk is degraded until a fourth is added. The store client failed a registration on any one denial, and now does so only if no quorum remains.

**Tests.** `TestDenialOfAMinorityDoesNotFailARegistration`, `TestDeletionOnAMinorityLeavesARestoredDiskUsable`.
