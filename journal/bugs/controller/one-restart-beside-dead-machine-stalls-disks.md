# A restart beside a dead machine left no leader and stalled every disk

**Found by** a tester (a model) of plain use. With one of three machines dead, a package's installation on another restarted its controller and store node.

**Cause.** The controller waited for the dead member, and the store node for a controller or the dead voter.

**Fix.** [Stop records](../../decisions/stop-records.md), which also has the cost. The controller votes, and keeps its followed position, so the records open without the dead witness. A process of 0.4.0 leaves no record, so the package does not restart the two daemons while a member of `--etcd-cluster` is silent.

**Test.** `TestOrderlyRestartsBesideADeadControllerNeedNoOperator`, `TestCopyOfAStopRecordPermitsNoVote`, and `model/controllerstop.pml`.
