# After a restore from before `disk recover`, the discarded replicas served old data

**Found by** a tester (a model) of the operator's tools. With the recovered generation's nodes down and the two discarded ones back, `disk export` gave the data from before the recovery. A confirmed import was dropped when the other nodes returned.

**Cause.** The leader took a quorum of the restored configuration as proof that it was current. A new generation intersects no quorum of the old one.

**Fix.** After `--restore-from`, a restored or adopted disk gets no grant and no recovery until each of its members has connected once or is confirmed down. The wait is in the records, so it survives a failover.

**Cost.** If a store node is down during a restore, starts, migrations, imports and exports wait for `store confirm-down`.

**Still open.** A restore that leaves no mark, such as a snapshot, looks like a failover. The same wait there would stop every start whenever one machine with the leader and a store node fails. The wait also misses a generation that has none of the recorded members: one without a survivor, or one whose survivor the two discarded voters replace as dead, which they can if neither has restarted since the backup. A wait for every store node of the backup was tried. It refused a disk that had moved off nodes which were since retired (`TestRestoredControllerFindsDiskOnOtherNodes`), and would still miss nodes that were added since. The discarded nodes were down during the recovery, so they have no evidence of it.

**Tests.** `TestDiscardedReplicasGetNoGrantAfterARestore`, `TestConfirmationEndsTheWaitForAStoreAfterARestore`. `TestDiscardedReplicasGetNoGrantAfterAnUnmarkedRestore` is expected to fail.
