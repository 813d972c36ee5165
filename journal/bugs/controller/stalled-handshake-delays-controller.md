# A stalled handshake delayed a starting controller

**Found by** a tester (a model) of [an earlier fix](waiting-controller-hides-rollback.md), which widened it. A host that was cut off in its handshake left the cluster without a leader for 20 or 120 s.

**Cause.** The start stops the server that listens to the nodes, and gRPC's `Stop` waits for unfinished handshakes.

**Fix.** That server's sockets are closed first.

**Test.** `TestStartDoesNotWaitForAStalledHandshake`.
