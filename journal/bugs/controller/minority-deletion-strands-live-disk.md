# After a restore, one store node's old deletion made a running VM's disk unusable

**Found by** a tester (a model) of the operator's tools. A deletion reached one of three voters. After a restore the VM ran on the other two. When the third returned, the disk was shown as deleted, and the writes since the restore could not be read.

**Cause.** The leader dropped a disk's groups on one member's report. A deletion needs no quorum, so it need not intersect the survey of a start.

**Fix.** A disk counts as deleted once a quorum of some segment has deleted it, which excludes a start since the restore. Any other node with a tombstone is a member to replace, and no target for that disk. The store client failed a registration on any one denial, and now does so only if no quorum remains.

**Tests.** `TestDenialOfAMinorityDoesNotFailARegistration`, `TestDeletionOnAMinorityLeavesARestoredDiskUsable`.

## The third replica (`tombstone-keeps-restored-disk-degraded`, K68)

**Fix.** Without another node, the two voters choose a successor in which that node is a new member of its slot. Only a controller's token of exactly that version creates a replica beside the tombstone, and it copies from both peers before it votes. The tombstone gets a flag that keeps the disk's keys at the next boot.

| Rejected | Why |
|---|---|
| Clear the tombstone | A late request would found the node's other segments, empty. |
| A rebuild in place with a learner | A learner on the voter's node must be another incarnation, which would cost the node its vote for every disk. |
| Rebuild under the old membership | The node has forgotten its promises. |

**Cost.** The feature `revived-replicas`. Until it is enabled, the disk needs a fourth node as before.

**Tests.** `TestRestoredDiskGetsItsThirdReplicaOnTheNodeThatDeletedIt`, `TestNodeThatHasDeletedADiskRejoinsOnlyTheSegmentsThatNameItAnew` and `TestRejoinEndsAlthoughASourceRestartsDuringItsCopy`. It was not run on real processes.
