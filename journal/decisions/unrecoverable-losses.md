# Two losses that no code can prevent

**Found by** a reading of the documents (by a model), which list both as limits. This entry is reasoning; nothing was built.

## Two replicas are lost

A write completes on two of three replicas, because requests must complete with one node down. If exactly those two are destroyed, its bytes exist nowhere. Waiting for three would stop every request at the first fault.

| Part | Why it stays |
|---|---|
| Requests wait for `disk recover` | A survivor that has every write and one that missed the last are in the same state. Serving either automatically would be a wrong read in the second case. |
| A survivor that was behind gives old and new blocks | Each block is its newest surviving version. A consistent earlier image would need the overwritten versions, and would discard further completed writes. |
| Two nodes with damaged metadata need it too | Each lost commit may have held the same write, and its contents are unknown. Both keep their other commits, and the recovery merges all three replicas, so only such a write is lost. |
| A segment without a survivor has no data | It read as zeros until [reads of it were made to fail](../bugs/store/k16-lost-segment-reads-zeros.md). The plan names the range, and the operator confirms it. |

The avoidable parts have their own entries: [a last commit with two damaged pages](../bugs/store/two-damaged-pages-lose-write.md), [a directory that only looks empty](../bugs/store/empty-survivor-ends-restore-wait.md) and [a restore across a recovery](../bugs/controller/restore-forgets-recovery.md).

## Every witness is rolled back together

If every store node, controller and host returns to one snapshot, each has exactly the state that a power loss at that instant would have left, after which the cluster must serve. Only the clock differs, as it would after a long outage. Detection needs memory outside the snapshot.

A rollback of fewer is [detected](../../docs/internals/store.md#rollback-detection) by a running host, a peer or the controller. A restarted replica that none of them can check [catches up from both other voters](../bugs/store/short-rollback-loses-write.md) before it serves. [The store](../../docs/internals/store.md#limits) lists the combinations of faults that remain.
