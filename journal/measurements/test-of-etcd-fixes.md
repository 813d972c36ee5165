# A test of the external etcd's fixes

A model tester ran real processes: three controllers, three store nodes, and etcd 3.7.4 with a proxy between its members. Each case ran once unless it says otherwise.

| Case | Result |
|---|---|
| Rollback of one, two or all of three members, or of one of five, at a failover, with every store node down. One or all beneath a live leader. One, followed by 5,600 writes. | No answer from old records. In three runs etcd itself panicked. |
| The same faults without a rollback and with one store node down, three and five members | The records open within 2.4 s. With a longer partition at the claim, they waited for the witness. |
| Rollback, a second restart and a snapshot | [A wrong answer](../bugs/controller/snapshot-hides-etcd-rollback.md) in 3 of 8 runs. After the fix, 13 of 13 runs pass. 0.4.0 passes 2 of 2. |
| Six kills or freezes of etcd's leader, the leading controller and a witness, under writes | Open after 1.5 to 8.7 s, with all 97 confirmed disks. |
| Records of 0.4.0, in a rolling upgrade and after a kill of all controllers and members | They open, a VM migrates, and the loss of etcd's leader needs no operator. |
| A shared etcd of three members, filled three times | A leader 0.4, 2 and 21 s after its compaction. |

## The second commit

Three alternating runs, with a load average above 100 on the machine and etcd's data on disk. Times are each run's median of a whole command, in ms. `host list` needs no confirmation, so it shows the noise.

| Controllers | Commits per cordon | Commits per migration | `host list` | `host cordon` | `vm migrate` |
|---|---|---|---|---|---|
| New, three endpoints | 2 | 8 | 38, 110, 23 | 61, 91, 29 | 173, 216, 84 |
| New, one endpoint | 1 | 4 | 69, 30, 40 | 69, 34, 38 | 206, 100, 135 |
| 0.4.0, three endpoints | 1 | 4 | 59, 30, 56 | 56, 32, 59 | 251, 103, 224 |

The commits double. The noise hides what that costs in time.

**Changed tests.** Those of `continuity_test.go`, `restart_test.go` and `externalspace_test.go` are as strict as before, except that no test now clears the alarm as an operator would.

**Not tried.** A rollback while a controller lags far behind its streams, a full etcd with a dead member, and etcd 3.5 or 3.6.
