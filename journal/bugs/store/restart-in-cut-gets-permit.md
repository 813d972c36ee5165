# A node was released although another had just lost its connection to an idle host

**Found by** a model that tested the core. One store node restarted behind a cut from an idle guest's host, or its firewall reset its side of the connection. Within the next 10 s, the maintenance of a second was granted, and the guest's next write stayed pending. 0.4.0 waits for no evidence at all.

**Cause.** A node without a connection from the host reported current evidence, and an idle host needs up to 12 s to notice.

**Fix.** A connection that ends without a close by either side counts for the usual 15 s. For 15 s after its start, a node's evidence is as old as that start while some used replica has had neither its owner's request nor the controller's release of that owner.

**Cost.** A permit can take up to 15 s longer after a host's connection was reset, or after the restart of a node that has a lost VM's disk. In its first 15 s, a node visits its replicas for each heartbeat.

**Tests.** `TestFailedConnectionIsNoEvidence` and `TestRestartedNodeHasNoEvidenceBeforeItsOwnerReturns` in `internal/store/server`.
