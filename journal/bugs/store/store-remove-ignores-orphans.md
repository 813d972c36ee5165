# `store remove` ignored disks without a record

**Found by** a tester (a model) of the operator's tools. Three removals exited with 0 and "0 segments", and the disk was gone with the erased nodes.

**Cause.** Removal and maintenance looked only at the replicas that records name.

**Fix.** A removal is refused while the node has an orphan. A disconnected node is refused while any node has one, or while it had one itself and is not confirmed down. A node that is already removed stays `removing`. Maintenance and "safe to reboot" keep the quorum of orphans.

**Cost.** After a restore, orphans must be adopted before their nodes can be removed.

**Test.** `TestRemovalAndMaintenanceRespectOrphans`.
