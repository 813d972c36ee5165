# `cluster status` scanned the fleet for each feature during an upgrade

**Found by** a model's measurement of a rolling upgrade of 40,000 hosts, in which polls of the status took half of the leader's time. It was the known issue K42.

**Cause.** `DescribeStatus` counted the blocking nodes of each feature at each call.

**Fix.** It reuses a scan for 100 ms per 1,000 nodes, so polls take a fixed share of the time. Incremental counts were not built: they need a hook in each change of a node's features, confirmation, removal and service, and for a controller's timeout.

**Cost.** With 45,000 nodes, the listed blockers are up to 4.5 s old. Whether a feature is enabled is always current.

**Test.** `TestStatusOfALargeFleetReusesItsScan`.
