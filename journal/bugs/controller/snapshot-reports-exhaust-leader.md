# The reports of written snapshots exhausted the controllers

**Found by** a tester (a model) of large fleets. With 480,000 snapshots on written disks, the controllers grew to over 12 GiB within 20 s.

**Cause.** A replica resent all its snapshots each second in which a size had changed, and nothing bounded the cluster's snapshots.

**Fix.** A change of a replica's list is reported at once. A change of sizes waits one second per snapshot of the replica, and for a token bucket of the node. The leader encodes the reports, and the cluster refuses a snapshot beyond [its limits](../../decisions/snapshot-capacity.md).

**Cost.** `HELD`, and the estimate of a clone's space, lag by up to 32 s, and by minutes on a node with thousands of written replicas that have snapshots. Store nodes of 0.4.0 keep their rate until they are upgraded. A cluster above a limit loads, and refuses new snapshots.

**Tests.** `TestSizesOfSnapshotsAreReportedAtABoundedRate` and `TestClusterRefusesSnapshotsBeyondItsLimits`. A third of the API generator's seeds have tiny limits.

The tester's script passes with 3.0 GiB on the leader. It measured no report from the real replicas, since its 6 s fell between two, so it did not apply the steady rate of 3% of the replicas per second.
