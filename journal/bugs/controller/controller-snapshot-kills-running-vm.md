# A controller's snapshot killed a running VM

**Found by** a tester (a model) of earlier reports. A single controller returned from a copy of its data directory. It restarted a deleted VM on a disk that another VM used, which was fenced and killed.

**Cause.** Every check depended on marks that only `--restore-from` sets. Elsewhere a higher grant only raised the counter, which erased the evidence.

**Fix.** Every rollback starts a term, so a leader surveys each disk before its first grant or deletion in the term. A grant that the record lacks needs its holder's report or a confirmation. A second survey follows that answer, since the holder may have handed the VM on. When a report raises the counter, each disk keeps the earlier number until it is surveyed.

**Cost.** One round trip to the store nodes for each disk and term. That first start, migration, import or export needs a quorum of replicas that is connected to a controller.

**Test.** `TestDeletedVMDoesNotTakeItsDiskFromItsSuccessor`, `TestDiskOfAnUnreportedVMIsNeitherDeletedNorGranted`.
