# A wiped controller answered from its records once it had adopted a disk

**Found by** a tester (a model) of the fixes to the controllers. After one restart, `vm list` showed one of two VMs, and `controller backup` saved those records.

**Cause.** The first term adopted a VM whose disk was on three store nodes of an earlier release. The records then had a disk, so those nodes were [a majority again](restart-ends-refusal-of-empty-records.md).

**Fix.** Only store nodes that have a position in the leader's records count towards that majority.

**Test.** `TestNodesWithoutAPositionAreNoMajority`.
