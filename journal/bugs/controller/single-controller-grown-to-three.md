# Adding two controllers to a single one ended its quorum

**Found by** a tester (a model) of the controllers. There was never a leader again, and no backup could be taken.

**Cause.** A single member is stored with a placeholder address, which nothing updated, and the second member voted before it could join.

**Fix.** A member stores its address from `--etcd-cluster` when it starts. New members are learners, and the step from one voter to two waits until the third is running.

**Test.** `TestSingleControllerGrowsToThree`.
