# A controller that waited for etcd's quorum hid a peer's rollback

**Found by** a tester (a model) of the operator's tools. A lagging controller started 8 s before the nodes, and a rolled-back one 22 s after them. The two elected a leader that lacked a confirmed disk.

**Cause.** The first controller stopped accepting connections when it started etcd. The nodes spent up to 20 s of each round in its listen backlog, so neither controller learned their positions.

**Fix.** A controller that has waited 2 s for a quorum serves the nodes again, and its peers read their positions from its peer port. A start that finds a quorum sooner is unchanged.

**Test.** `TestMemberListensToNodesWhileItWaitsForAQuorum`.
