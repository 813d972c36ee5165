# A drain left small reads at 3 s for good

**Found by** a model tester of the limits. They took 60% of the destination's link.

**Cause.** A slow read fetched its payload from all three replicas, which kept the link full and every later read slow.

**Fix.** [A budget](../../decisions/read-budget.md) that completions earn.

**Cost.** See the decision.

**Test.** `TestReadBacklogEndsAfterItsCause` and `TestFrozenReplicaDelaysNoReadOfADeepQueue`.
