# The simulation: detailed rules

The edge cases and constants behind `docs/development/simulation.md`, as of commit 1f105c2. The code is the authority.

## Faults

Each seed draws its own network conditions and its own weight for each fault, often zero. Faults are tied to the
phases of a handoff, a cold start or a move of a replica, and often last into the next attempt.

| Target | Faults |
|---|---|
| Host and store links | Delay with a long tail, loss, duplication, reordering, partitions in one or both directions, a slow store |
| Controller links | Delay, loss that ends the stream, partitions; old commands, proposals and store nodes' Hellos delivered again |
| Agent | A crash between any two events, before or after any saved record, or between two stores to the in-flight log or the client's state; a freeze |
| Forwarding | Either host killed, frozen or cut off at its start, a send or a delivery; outcomes lost, repeated and reordered; bursts of device restarts; replays that land late; a store's rollback that only an outcome witnesses |
| Host | Power loss, a wrong `confirm-down`, exit or freeze of the guest, a full runtime directory |
| Store node | Power loss of one or all with loss of unsynced writes, an outage that gets it replaced, destruction, overlapping removals |
| Store disk | Wipe, rollback, 65 failed starts after a rollback, a missing mount that returns, an old directory put back, a corrupt block, reads that fail for a while, damaged or lost metadata, no free space at a start |
| Controller | A failover that loses uncommitted writes, a restart of all controllers, silent witnesses, a needless confirmation, and the return of an old snapshot or backup, also at any step of a removal or a wave |
| Operator | `migration cancel`, `migration resolve --restart`, `vm stop` |
| Combined | The replacement of a voter that is down and has the only intact copy of a write. Writes that reach one replica only, followed by a wipe of that replica or by two cold starts. A write that one replica misses, corrupted on another as that node and the host lose power. A move with late copies, of writes that members miss or a seal voids. A rollback that only the host can detect, during a move. The rollback of a last write, while its host and its other node lose power, and that node returns late, slowly or briefly. Writes that two full voters refuse, a power loss of the host and the voters, and a wipe of the third. |

After about every seventh attempt the faults stop until the cluster has settled. Between two settled states at most
one node loses its data, a store's rollback never coincides with a wrong `confirm-down` or a restore of etcd, and a
seed with corrupt blocks loses no disk. Those double faults are real data loss. The operator runs `store abandon` only for a directory that is gone for good.
`TestOneFaultAloneBlocksNothing` never does: with one node down, wiped, rolled back, damaged or full, writes, a handoff and a cold start must complete.

About every seventh seed ends with `disk recover`: two voters lose their votes after writes that the third has missed,
and the disk must then have exactly the survivor's writes. In half of these the old guest still runs.

A quarter of the seeds restart a lost VM automatically. Two in five end with a stop or a deletion, sometimes with a new VM on
the same disk, and then a restore of records in which the old VM runs with `--auto-restart`. No guest may boot by itself.

A tenth of the seeds have a striped disk, whose segments share replica groups. A third end with a rebalance: the voters of a segment report the data of other disks, and five more handoffs with their faults run during the move.

Half of the seeds run waves, whose hook reboots each machine that it claims. In half, a host, a store node and a controller share each machine.
The operator confirms the records only while no hook runs. Once the faults have stopped, that happens only after a restore or for a witness that has lost its data, so any other wait is a violation.

## Checks

| Property | Check |
|---|---|
| P1 | Every sector is an atomic register, by the times at which the guest submits and sees completions. A write that a lost guest left pending takes effect before the next boot's requests or never. No request fails. |
| P2 | No used element without a pending request, and none without a status. |
| P3 | After a hold, no two voters accept an older write. A learner that was promoted before the hold counts instead of the voter that it replaced, even if neither has the new configuration. Nothing that a deposed guest submits after the hold succeeds or is read. Epochs rise. |
| P4 | One copy runs, and its step counter in guest memory continues the last step. Two boots overlap only after a wrong `confirm-down`. A new boot needs a fault that can destroy the guest. |
| Membership | A segment has one configuration per version. No two intact voters both lack a completed write, or the fence of the disk's holder. No node accepts a ballot below its promise. |
| Records | Without a confirmation, the records open only with every write whose effects were released. |
| Safe reboot | No guest runs on a machine that its hook reboots, and the open hooks leave each segment a quorum. |
| Liveness | While a node is destroyed, the disk becomes readable, and gets a third replica if there is a spare node. Within two virtual minutes the VM runs, every request has completed, every segment has three voters and the controller agrees. No other VMM, attachment, stream, attempt, outcome or result remains. |

The tests also require that a list of rare branches and crash points and every kind of fault are reached, that a seed
replays with the same trace hash, and that the register check agrees with an exhaustive search on random histories.

Each mutation of `internal/platform/testhook` removes one rule, and must break the property that it is about. For
some, the test draws only the relevant faults.

| Mutation | Property |
|---|---|
| `drop-seal`, `drop-seal-inheritance`, `drop-recovery-rewrite`, `drop-previous-data`, `vote-before-rebuild`, `drop-configuration-version`, `drop-versions`, `drop-overlap-order`, `drop-owner-positions`, `drop-verification`, `drop-copy-filter`, `ignore-seal-gap`, `keep-old-generation` | P1 |
| `forward-without-quorum`, `forward-overlapping-write`, `forward-after-overlap-ends`, `forward-changed-bytes`, `forward-before-version`, `forward-any-epoch`, `forward-any-counter`, `forward-any-range`, `forward-to-later-start`, `forward-to-new-request`, `forward-any-boot`, `forward-without-positions`, `copy-late-outcome` | P1 |
| `complete-twice` | P2 |
| `drop-fence`, `drop-generation-fence` | P3 |
| `resume-both`, `resume-after-step`, `resume-after-fence` | P4 |
| `drop-old-majority`, `drop-new-majority`, `mix-configurations`, `copy-from-one-source`, `drop-unsettled-copy`, `copy-settled-first`, `drop-fence-copy`, `keep-earlier-copy`, `promote-without-report`, `accept-stale-drop`, `ignore-promise`, `drop-consensus`, `drop-accepted-successor`, `drop-owner-witness`, `drop-learner-witness` | Membership |
| `release-without-witness`, `open-on-one-witness` | Records |
| `skip-replay`, `drop-abandonment`, `believe-late-hello`, `retire-former-incarnations`, `ignore-missing-mount` | Liveness |

A separate test moves a commit log and two random workloads without faults, with storage at 140 ms. In virtual time, the
longest request may exceed that of a run without handoffs only by the pause. Requests that meet two pending writes of
their block are exempt. `-run ComparePolicies -compare-policies -v` prints the latencies under other replay and fence policies.
