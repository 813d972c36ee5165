# After a second restore, an old stop ends a later boot

**Found by** a tester (a model) of the operator's tools, as a lead. The test below confirms it with simulated hosts.

**Cause.** A start and a stop without a quorum leave their grant numbers only in the records. After a restore of an earlier backup, the next start reuses one. If a backup from after that stop is then restored, its `StoppedGrantNumber` covers the running copy, which the leader kills. With a quorum, the stop mark prevents the reuse.

**What failed.** The stop superseded only the owner's grant, unless a copy had been given up by a confirmation. That saved the VM if its host was connected, or the restore was marked. Otherwise it was still killed. By the code, it would also let a stopped VM return after one restore, from a wrongly confirmed host with an unrecorded grant. It was discarded.

**Still open,** as `second-restore-applies-old-stop`.

**Test.** `TestStopWithoutAQuorumEndsNoLaterBootAfterASecondRestore` is expected to fail.
