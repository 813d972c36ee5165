# Witnessed records

## Problem

A leader guessed whether its records were current. It listened to the nodes for 5 s, counted refusals, and surveyed every disk after every failover. Marks on the replicas and the agents stood in for the stops and releases that old records might lack. Each fix added a timer or a mark, and four known issues remained. All four were a rollback that nothing showed in time: the records from before a `disk recover`, a stop or a release answered as if they were current.

## Options

| Option | Result |
|---|---|
| A generation number in etcd | A snapshot restores it too. |
| More marks and longer waits | A node that is later than the wait still hides the rollback. Four rounds of such fixes left four issues. |
| Every store node keeps the position, and a majority opens the records | A write would wait for a majority of the fleet, or the check would miss writes. |
| **Two to five witnesses: one syncs each write, and all check a restart** | Chosen. A write needs the fastest witness, and the rare restart needs all. |

[The controller's page](../../docs/internals/controller.md#witnessed-records) has the rules. Package `witness` has them without I/O, so the leader, its table tests and the simulation run the same code.

## Wrong guesses

- **One witness would do at the start.** A wipe during the upgrade test then stopped the cluster. The first two join together, and the set never shrinks below two.
- **Without a witness nothing may be answered.** That hid `disk list` in exactly the outage that it explains. Reads are answered after the commit alone, unless a permit to reboot has no witness.
- **A leader whose records are closed can keep its term.** If no other controller reaches it, it blocks them for good. It resigns like an isolated one.
- **The test clusters can confirm after 15 s without a witness.** That equalled the command's own timeout, so a test failed by a race. They now confirm only if no start of a process could end the wait.
- **A revoked host only needs its Hello refused.** Its position came first, and could close unused records.

## What the simulation found

| Finding | Fix |
|---|---|
| A restored attempt that had long ended waited for a grant. Its VM showed as `running` without a guest, and the attempt's reason hid the remedy. 13 of 3,000 seeds | An attempt that its source can no longer start ends without a grant. |
| A snapshot from before the first witnesses opens at once | Not fixable without a timer: such records name nobody to ask. They delay their answers like empty ones, and close at the first store node's report. |
| Two witnesses lose their data while a third is joining | It needs a confirmation, since neither has saved the change. |
| A confirmation without any witness of an earlier snapshot, which is then put back | The known limit, once in 19,000 seeds. `--restore-from` still reveals it. |
| The timeout of a witness on another machine released nothing until the next commit | The tracker checks it at each tick. |

## Cost

Each batch that changes a record adds one round trip through a gateway to the witnesses, and one `fdatasync` of 128 bytes on each. The fastest one releases it. Batches do not wait for each other's witnesses, and a slow witness skips positions, so the number of syncs never exceeds that of the commits. An idle leader causes none.

`BenchmarkSequentialWrites` has three real controllers on tmpfs, and simulated nodes on real sockets. These are milliseconds per call, from six alternating runs each on 32 cores at a load average of 95 to 155. The spread is the machine's, so only the best runs say anything.

| | Best | Median | Worst |
|---|---|---|---|
| e5a5bb6 | 8.4 | 10.7 | 36.5 |
| Witnesses on tmpfs | 11.2 | 19.3 | 28.0 |
| Witnesses on ext4 | 11.1 | 20.8 | 57.8 |

An operator must act if a majority of the controllers restarts while a controller or a witness stays down, if every witness loses its data, and after every restore. Moving a controller needs `--accept-old-records` on the other two. A confirmation aborts waves, and afterwards a disk waits for each of its absent store nodes.

If every other witness shares a machine with a controller, the silence of the one that does not delays commands by up to 3 s.

## Not done

`full-shared-etcd-leaves-no-leader` remains if etcd's own compaction frees no space. A leader could keep its term on a full etcd with read-only comparisons, but its lists would show writes that no transaction has committed, and that the next leader may lack. A core that is built from the committed records alone has no nodes, so it would call every disk degraded. The refusal names the remedy instead.

## Regression scripts

The 33 scripts about restores and controllers pass, as does `rolled-back-node-votes`. Those below need the operator's new step in their setup, and ran as copies with only that step added.

| Scripts | Step | Why the wait is right |
|---|---|---|
| Every one that restores a backup or a snapshot of the controllers or of an external etcd | `cluster reconcile --confirm` | It is the rule itself. |
| `controller-replaced-at-new-address` | `--accept-old-records` on the two that restart | With one controller dead, a restart of another ends etcd's quorum. The restarted one might be rolled back and the running one might lag, and Raft would then overwrite the absent one. |
| `rolled-back-node-votes` | `cluster reconcile --confirm` | Its third store node was down for over 3 s, so it is no witness, and both witnesses are then unreachable. Keeping a dead node as a witness would instead close the records at each restart of a single controller. |

`tools/confirm-records.py` adds the confirmation to any script: put it in `bin/drainless`, and name the real program in `DRAINLESS_PROGRAM`. With it these pass: `operator/restore-*`, `operator/restored-confirmation-calls-host-safe`, `operator/adopt-with-nodes-down-strands-segment`, `operator/store-remove-ignores-orphans`, `operator/completed-import-stays-incomplete`, `handoff/restored-*`, `reports/controller-snapshot-kills-running-vm`, `store/rolled-back-node-votes`, and from `leads/`: `external-etcd-snapshot-*`, `external-etcd-restore-*`, `adopt-without-quorum-*`, `adopted-vm-*`, `interrupted-copy-*` and `empty-controller-*`.

`store/learner-skips-wait-for-intact-voter` needs 300 MiB of damage in one segment, which a striped disk of 1 GiB lacks. Its copy damages 1,200 MiB of a disk of 2 GiB, and passes.
