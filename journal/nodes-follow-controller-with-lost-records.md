# Nodes follow a controller that has lost its records

**Found by** a model that fixed [the vote of a rolled-back controller](rolled-back-controller-votes.md). A single controller returns with an empty or older data directory. The nodes connect, although they have seen a later position of its log, and `disk list` succeeds without a confirmed disk.

**Cause.** A node trusts any controller with a certificate. The nodes' positions only delay a start while a member is absent; once all members have answered, the longest log counts.

**Open.** No fix was built. A refusal on a node's word would let one compromised node stop every start of the controllers, so it needs signed positions and a stored cluster id, which the nodes do not have. The harm is that of a restore: [running VMs are adopted and no data is deleted](controller-snapshot-kills-running-vm.md), other disks are listed by `disk orphans`, and [a backup of the empty records replaces no good one](empty-controller-overwrites-backup.md).

**Test.** `TestNodesFollowNoWipedController` and `TestRollbackOfEveryControllerIsDetected` are expected to fail.
