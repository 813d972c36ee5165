# Nodes used up a controller's descriptors, and etcd exited

**Found by** a developer (a model) with `fleetbench -steps upgrade` at 40,000 hosts, where each process could have 20,000 descriptors. Two of five controllers exited within 20 s, the leader among them. Rank 3.

**Cause.** A controller accepted every connection. In a rolling restart the nodes gather on the controllers that restart last, and the embedded etcd panics if it cannot open a snapshot or a log file. The packaged unit's limit of 1,048,576 hides this.

**Fix.** A gateway refuses nodes beyond three quarters of the limit, and they try the next controller. The listener accepts nothing beyond seven eighths, which bounds unfinished handshakes and refused nodes too. Store nodes already had such a limit.

**Cost.** Controllers whose limits add up to less than four thirds of the nodes leave some unconnected, and log that.

**Tests.** `TestNodeBeyondTheLimitIsRefusedUntilAStreamEnds` and `TestEachOpenConnectionHoldsOneSlot`. In the repeated run no controller exited.
