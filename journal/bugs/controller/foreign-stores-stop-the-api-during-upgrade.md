# Two foreign store nodes stop the API while the cluster's own have an earlier release

**Found by** a tester (a model) of the fixes to the controllers. It is [an earlier bug](foreign-stores-stop-the-api.md), which [a later fix](adopted-disk-ends-refusal-of-empty-records.md) brought back for such nodes.

**Cause.** A node of an earlier release has no position, so it cannot show that the records are its own.

**Open.** Counting those nodes was tried, and let a wiped controller answer from its records. The refusal is the safe one of the two. By the code, it ends when the absent node returns, or with the leader's restart once the foreign nodes are stopped.

**Test.** `TestNodesOfAnEarlierReleaseOutweighTwoForeignOnes` is expected to fail.
