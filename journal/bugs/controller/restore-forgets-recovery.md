# After a restore from before `disk recover`, the discarded replicas served old data

**Found by** a tester (a model) of the operator's tools. With the recovered generation's nodes down and the two discarded ones back, `disk export` gave the data from before the recovery. A confirmed import was dropped when the other nodes returned.

**Cause.** The leader took a quorum of the restored configuration as proof that it was current. A new generation intersects no quorum of the old one.

**Fix.** A disk gets no grant and no recovery while the nodes of such a generation may all be absent. Both waits survive a failover.

- After `--restore-from`, each member must [have reported its data](../store/empty-survivor-ends-restore-wait.md) or be given up.
- If two voters may have missed a recovery, all store nodes but one must have reported to this leader or be given up. That intersects a quorum of any generation on recorded nodes. A voter may have missed one after `--restore-from`, or if its first Hello to a leader is from another process than the recorded one. This covers snapshots, and recoveries without a survivor. A node that was emptied under the lost records counts as removed.

**Cost.** Starts, migrations, imports and exports wait for `store confirm-down` if a member is down during a restore, or if two store nodes stay down after a restore or a restart of the whole cluster.

**Still open.** In two cases, every running process has exactly the state that it has in a history without a recovery, in which the disk must be served. No rule can refuse one and serve the other, and the recovery cannot leave evidence on nodes that it cannot reach.

| Case | The same state follows from |
|---|---|
| Two of the recovery's nodes joined, or returned to service, after the backup. The restore left no mark, or no survivor still has its data | A restart or restore with at most one store node down, which requests must survive |
| The restore left no mark, and a discarded voter was cut off without restarting | The loss of the leader together with those nodes, while the disk keeps its quorum |

The first has no fix. If the recovery used only new nodes, the records name no absent node at all, so a refusal would follow every restart of a healthy cluster.

**What failed.** For the second, every new leader waited for all store nodes but one. That refuses the discarded voters. It also stops all starts and migrations after any failover with two store nodes down, even in planned maintenance, and four tests failed. Exempting maintenance would not suffice: the power loss of one rack with the leader and two store nodes would keep its own VMs from restarting.

**Tests.** `TestDiscardedReplicasGetNoGrantAfterARestore`, `TestDiscardedReplicasGetNoGrantAfterAnUnmarkedRestore`, `TestRecoveryWithoutASurvivorOutlivesARestore`, `TestFailoverWaitsForAbsentStoresOnlyAfterTheRestartOfAQuorum`. `TestFailoverDuringTheMaintenanceOfTwoStoresBlocksNoGrant` fails with that attempt. `TestRecoveryOnUnrecordedStoresOutlivesAnUnmarkedRestore` and `TestRecoveryWithoutPartitionedVotersOutlivesAnUnmarkedRestore` are expected to fail.
