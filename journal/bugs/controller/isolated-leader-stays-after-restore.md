# After a restore, an unreachable leader never ended its term

**Found by** a tester (a model) of the fixes to the controllers. With an external etcd, no command worked although two healthy controllers ran.

**Cause.** [A restore retires each controller](external-etcd-keeps-retired-controller.md) until it links, so the leader took itself for the only one. That fix caused this bug.

**Fix.** The check for isolation counts every recorded controller.

**Test.** `TestFirstLeaderAfterARestoreOfAnExternalEtcdCanBeIsolated`.
