# The reconnects after a controller's restart deposed a working leader

**Found by** a developer (a model) with `fleetbench -steps upgrade` at 40,000 hosts. Within seconds of another controller's restart, a follower replaced the leader. Rank 3.

**Cause.** A follower judged the leader only by its renewals, and waited 1.5 s. A renewal needs the CPUs and disks of three controllers, which were busy with the handshakes of about 10,000 nodes. That is inferred from the times in the logs; no renewal was traced.

**Fix.** A follower waits for up to 4.5 s while the leader's keepalives still arrive on its gateway's link. A dead or frozen leader sends none, and is replaced as early as before.

**Cost.** A leader that runs but cannot reach etcd is replaced 3 s later.

| Three alternating runs on an idle machine with 32 vCPUs | Before | After |
|---|---|---|
| Terms that ended without a restart of their leader | 2, 2, 0 | 0, 0, 0 |

Each run was interrupted after 440 s. The first two before the fix had not finished the step by then, and the others had. Three runs are few for an event that one of them lacks.

**Test.** `TestLeaderThatStillSendsGetsABoundedTimeToRenew`.
