# With an external etcd, the loss of one machine closed the records

**Found by** a tester (a model) of the operator's tools. The leader's machine failed, and it had a witness.

**Cause.** An external etcd can be rolled back beneath running controllers, so each failover needed every witness.

**Fix.** A rollback needs the restart of a member. Each controller keeps one watch per member that never resumes. The records open at once if those streams have seen a commit of a term with open records and the new claim, either on every member, or on a majority within one Raft term.

**Tried.**

| Rule | Counterexample |
|---|---|
| Unbroken streams to a majority | A and B have a write. A restarts rolled back, and wins an election with the lagging C. The streams to B and C never break. |
| Two witnesses sync each write, and all but one open the records | With two of three store nodes down, no command would work. A fallback to one witness can be rolled back with the records. |
| The followers acknowledge each position | The same, with two of three controllers down. |

**Still open,** as `external-etcd-leader-loss-closes-records`. The lost machine also has etcd's own leader. The survivors then see an election and a broken stream, exactly as in the first counterexample. `TestExternalEtcdOpensTheRecordsAfterTheLossOfItsOwnLeader` is expected to fail.

**Cost.** One more connection per controller and member. A new leader waits up to 1 s for a silent member that it needs. An `etcd grpc-proxy` in front of each member would hide restarts, and is not supported.

**Test.** `TestExternalEtcdOpensTheRecordsAfterTheLossOfOneMachine`, `TestRestartOfAnExternalEtcdAtAFailoverNeedsEveryWitness`, `TestEtcdIsContinuousOnlyIfNoRestartedMemberCanHaveVoted`.
