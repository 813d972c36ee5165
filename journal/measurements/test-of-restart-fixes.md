# Test of the restart fixes

A model tester ran the unchanged daemons as processes, with partitions by packet filter.

| Run | Result |
|---|---|
| 47 orderly restarts beside a dead or silent machine, 29 of them under guest writes with a checked history, one with 70 s of downtime | No operator was needed, and `drainless check` found no violation. Beside a silent peer a machine's stop took 3 to 5 s. |
| 49 random rounds of orderly stop, snapshot, a successor, a partition and rollback: three controllers, five, and three mixed with 0.4.0 | No acknowledged record or import was lost. Only 19 creations were acknowledged, so this is weak evidence. |
| A store directory put back to its orderly stop after a successor had voted, admitted by the controller or by both voters, also with a restore | The disk waited for the voter with the writes. |
| External etcd: rollback of one member beside a lagging one, of all three, and of a single one | The records stayed closed. A failover without a witness opened them after rolling restarts, also beside a dead follower. With etcd's leader silent, a failover took 1.2 s more than in 0.4.0. |
| A confirmation whose witnesses return late: with a lost stop, a later stop, a restart of the controllers, or two absent | Only VMs that should run restarted. |
| `make test-systemd` | Passed. It now also checks which daemons the package restarts. |
| The new process tests of `internal/controller`, seven times on two busy cores | No failure |
| 2,300 disks: backup by both releases' commands, restore, export, and 32 snapshots | Nothing was lost or refused. The quotas of polls and surveys were only read. |

**Found**, both since fixed: [accepted-copy-leaves-stop-token-valid](../bugs/controller/accepted-copy-leaves-stop-token-valid.md) and [given-up-controller-joins-without-leader](../bugs/controller/given-up-controller-joins-without-leader.md).

**Changed tests.** `TestStateAfterAFault`, the start wait's test and "is given up" are as strict as before, and the scripted test that replaces the simulation's known seed is stricter. Commit "Wait only for the etcd members that a failover needs" left the loss of one machine with a single etcd member, so no test in CI opened the records with real streams to a majority of three. That test is back, unchanged.

**Leads.** An overwritten entry after an etcd snapshot, and a learner in `--check-restart`, are [fixed](../bugs/controller/given-up-controller-joins-without-leader.md). That check does not see settings in the unit's environment. It then permits an orderly restart, which needs no operator.
