# A confirmation left a fleet of 10,000 hosts without a leader for five minutes

**Found by** a developer (a model) with the step `power-cut` of the fleet benchmark, on a shared machine at a load average of 125 to 310. The run was stopped after five minutes, in its fourth term.

**Cause.** The term after a confirmation rewrites every record before it takes a link from a gateway. After 6 s without a link the gateways dropped their nodes, and the handshakes of the reconnects took 40% of each controller's CPU time. Terms then ended, and each new one wrote every disk again.

**Fix.** A gateway keeps its nodes while a live leader marks the records. A disk that is marked is not written again.

With the fix, 3,000 hosts on five busy CPUs were confirmed after 18 s and lost no term. **It was not rerun at 10,000 hosts.**

**Cost.** None is known.

**Still open.** No leader answers until the marking ends, which at 40,000 hosts will take minutes. `cluster reconcile --confirm` may then time out although it has taken effect. A new term still writes every VM again.

**Tests.** `TestGatewayKeepsItsNodesWhileTheLeaderMarksTheRecords` and `TestMarkedDiskIsNotWrittenAgain`.
