# With an external etcd, a removed controller counted for ever

**Found by** a tester (a model) of the operator's tools. After a removal by the runbook, every wave failed the host on that controller's machine, and a drain of the last controller's machine never ended.

**Cause.** Only an [embedded etcd](../waves/retired-controller-fails-wave.md) has a list of members, and a controller's record is never deleted.

**Fix.** A restore marks each controller's record until it links to a leader. With an external etcd, a marked one is on no machine and in no quorum. The record stays, so that a controller of an earlier release still blocks new features.

**Test.** `TestRestoreRetiresAControllerOfAnExternalEtcdUntilItLinks`.
