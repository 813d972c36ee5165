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

**The loss of etcd's own leader** (`external-etcd-leader-loss-closes-records`). The survivors see an election and a broken stream, exactly as in the first counterexample. That counterexample needs B not to know that the write is committed, because no member gives up a committed entry.
Each entry carries its leader's commit index. So the controller now releases a write only after one more commit, and says so in the leader key. Its direct successor then needs only unbroken streams to a majority, across any elections.
[A model](../../../model/README.md#an-external-etcd) verifies the rule, and refutes three simpler ones:

| Rule | Counterexample |
|---|---|
| Any second commit | A new Raft leader sends it before it knows that the first is committed. |
| Both are answered in one Raft term | The first was committed in the term before, and only answered in this one. |
| No bound on the log's growth | A snapshot replaces even committed entries. So the claim must be within 1,000 entries of the last sampled index, and etcd keeps 5,000. |

The first two passed while the model let the member restart only once and keep its commit index. Waiting until the streams show a write on a majority was rejected: a leader that reaches only one member could then answer nothing.

It doubles etcd's part of each write's latency if `--etcd-endpoints` has several members, and costs nothing with the embedded etcd. After a leader of 0.4.0, or two failovers in a row, the earlier rule applies.
Not covered: an etcd with `--snapshot-catchup-entries` below 1,000. Five members are covered only by the argument. The bound on the log's growth [was not enough](snapshot-hides-etcd-rollback.md).

**Cost.** One more connection per controller and member. A new leader waits up to 1 s for a silent member that it needs. An `etcd grpc-proxy` in front of each member would hide restarts, and is not supported.

**Test.** `TestExternalEtcdOpensTheRecordsAfterTheLossOfOneMachine`, `TestExternalEtcdOpensTheRecordsAfterTheLossOfItsOwnLeader`, `TestWriteToSeveralEndpointsIsFollowedByAnotherCommit`, `TestMajorityKeepsConfirmedWritesAcrossAnElection`, `TestRestartOfAnExternalEtcdAtAFailoverNeedsEveryWitness`, `TestEtcdIsContinuousOnlyIfNoRestartedMemberCanHaveVoted`.
