# One scan left the reads of all hosts at a second

**Found by** a model tester of the limits. With links half full, a scan of 4 s was enough.

**Cause.** A slow read fetched its payload from all three replicas, which kept the link full and every later read slow.

**Fix.** [A budget](../../decisions/read-budget.md) that completions earn.

**Cost.** See the decision.

**Test.** `TestReadBacklogEndsAfterItsCause` and `TestFrozenReplicaDelaysNoReadOfADeepQueue`.
