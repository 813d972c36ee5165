# A change of leader dropped a stop that followed a restore

**Found by** a tester (a model) of upgrades and restores. After a restore, a stop was ordered while the VM's host was disconnected, and the leader restarted. The stop vanished, and a waiting `vm reboot --force` exited with 0 without a reboot.

**Cause.** A restored stop spares a copy whose grant the records lack. Only the leader's memory said that a stop was not restored, and a dropped stop left no reason.

**Fix.** The leader that accepts a stop asks the replicas for their highest grant, and stores it in the stop, which covers every copy up to it. On stale records the stop covers all copies until a quorum has answered. A dropped stop is logged and sets the VM's reason, so a waiting command fails.

**Cost.** Two additive fields, and up to one more write for such a stop. After an unmarked restore, a stop whose leader fails before any replica has answered cannot be told from a restored one, and is dropped with that reason.

**Tests.** `TestStopAfterARestoreSurvivesAChangeOfLeader`, `TestStopOnStaleRecordsWithoutStoreNodesSurvivesAChangeOfLeader`, `TestStopBetweenTwoRestoresSparesALaterBoot`, `TestRebootFailsIfItsStopIsDropped`.
