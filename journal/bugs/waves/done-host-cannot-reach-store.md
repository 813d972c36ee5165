# The health check skipped the store

**Found by** the model tester of waves. A host whose patch blocked the store was done, if it had had no VM or a store node was down.

**Cause.** The check took only a disk with all of its replicas, of a host that had had VMs, and passed without one.

**Fix.** It takes any disk that has a quorum. If there are disks and none has one, the host waits.

**Cost.** No host becomes done while no disk has a quorum.

**Test.** `TestHealthCheckOfAnEmptyHostProbesADegradedStore`, `TestPatchedHostThatCanTakeNoVMIsNotDone`.
