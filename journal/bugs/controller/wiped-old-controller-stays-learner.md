# During an upgrade, a wiped controller of 1396873 rejoined without a vote

**Found by** a tester (a model) of the controllers. One controller was upgraded, another was wiped, and after the third was killed there was no leader.

**Cause.** The fix that adds a returning member as a learner left its promotion to the member itself and to etcd's leader. Both can be of 1396873, which promotes nothing.

**Fix.** Every upgraded member asks for the promotion, and etcd forwards that to its leader.

**Test.** `TestFollowerPromotesALearner`.
