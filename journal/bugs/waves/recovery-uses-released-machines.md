# `disk recover` put a quorum on nodes that were safe to stop

**Found by** a tester (a model) of the operator's tools. Two new members of a recovered segment were in maintenance, or on released machines.

**Cause.** Only the placement of new disks avoided such nodes.

**Fix.** A recovery takes them last, and is refused if it would add a second one to a segment.

**Test.** `TestRecoveredSegmentHasAtMostOneReplicaThatMayStop` in `internal/controller/core`.
