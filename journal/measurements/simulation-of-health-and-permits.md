# Health and permits in the simulation's random runs

The random runs now compare the replicas with the completed writes while no segment is degraded and at each permit, and end by stopping the permitted nodes.
A model ran seeds 82,000,001 to 82,035,000 on five shared cores, at about 9 CPU minutes per 100,000 handoffs. That gave 1,445,725 handoffs of the two million that were the goal.
The build changed between batches as the findings were fixed, and the last 310,003 handoffs ran on the one with all of them.

| Seeds | Finding | Result |
|---|---|---|
| 82021672 | A new leader granted a permit before a peer's first heartbeat | [Fixed](../bugs/store/k43-maintenance-misses-idle-cut.md) |
| 82007302, 82008748, 82009361, 82011863 | A voter had a recovery's seal, and lacked its rewrite of a few seconds earlier | The check was wrong. It now skips samples from before a recovery. |
| 82020701 | A permit beside a stalled link | Simulated links report no silence, as a daemon's do. The check skips a wave that starts during a slow route. |
| 82004351 | An operator's forced stop arrived after a restore, and ended the guest | The harness had ended its excuse too early. It now waits for the stop. |
| 82010994 | Restarted voters waited for the leader's confirmation | That follows a heartbeat, and simulated nodes sent none while idle. Long waits now do. |
| 82030060 | Two voters of a segment began to rebuild within milliseconds, and the disk never had a quorum again | **Open**, and not traced. The seed limits the chain of seals to 2 instead of 512, so two gaps in that chain are the likely cause. Later commits change the schedule, so no test shows it. |

No seed had a wrong read, a lost write or a second running copy.

The engine's `TestReplayMatchesMemoryAfterDamage` passed seeds 7,100,000 to 7,104,999.

The cost of the permits' wait on `paced.yaml` and `storm-large-disks.yaml` was not measured. Their store nodes have machines of their own, so no permit there waits.
