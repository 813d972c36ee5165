# A destination missed a device reset on the source

**Found by** two testers (models), of the clients and of the core; the second named it reset-missed-at-index-wrap. A driver reset its disk with requests pending, the VM migrated, and the driver started again. The destination ran the abandoned requests from the new descriptors, wrote to the wrong block and dropped new requests. With fewer queues the disk never started.

**Cause.** No message tells either host of that reset. The destination inferred it only from rings that contradict the log, and a `used.idx` of 0 modulo 65,536 does not. The bases do, but a base equal to `used.idx` was always accepted, because a front end offers it after it has lost its back end.

**Fix.** A front end that sends its first in-flight region on a host has lost no back end there, so its bases are exact. Bases of 0 with logged requests are then a reset. So are logged requests on a queue that QEMU enables without configuring it.

**Rejected.** The device status on the source: QEMU also clears DRIVER_OK when the guest clears bus mastering, which is no reset.

**Second fix.** If the destination's agent dies between that first region and the start, QEMU replaces the bases with `used.idx`. A flag in the log now outlives the agent, and the rings decide. A queue whose used ring has a zero last element has not wrapped. It was reset, or its pending requests are the first of its available ring, and in both cases it is right to run the store's recovery and take the requests from the ring. The same holds if those first requests are the logged ones. Otherwise the queue has wrapped, and the log is replayed. That also ends a lead of the testers: the missed reset skipped the recovery of an abandoned write.

**Cost.** One needless recovery, if that crash finds `used.idx` at 0 on every queue. The driver must zero its rings, as the virtio specification requires, or use the same heads again.

**Tests.** `TestQEMUResetBeforeAMigrationAbandonsTheImportedRequests`, `TestRingsThatStartOneAtATimeKeepTheImportedRequests`, `TestQEMUResetBeforeAMigrationSurvivesACrashInTheNextStart`, `TestQEMUResetOfUnwrappedRingsSurvivesACrashBeforeTheLastMessage` and `TestCrashInTheFirstStartAtUsedIndexZeroCompletesEachRequestOnce`.
