# A destination missed a device reset on the source

**Found by** two testers (models), of the clients and of the core; the second named it reset-missed-at-index-wrap. A driver reset its disk with requests pending, the VM migrated, and the driver started again. The destination ran the abandoned requests from the new descriptors, wrote to the wrong block and dropped new requests. With fewer queues the disk never started.

**Cause.** No message tells either host of that reset. The destination inferred it only from rings that contradict the log, and a `used.idx` of 0 modulo 65,536 does not. The bases do, but a base equal to `used.idx` was always accepted, because a front end offers it after it has lost its back end.

**Fix.** A front end that sends its first in-flight region on a host has lost no back end there, so its bases are exact. Bases of 0 with logged requests are then a reset. So are logged requests on a queue that QEMU enables without configuring it.

**Rejected.** The device status on the source: QEMU also clears DRIVER_OK when the guest clears bus mastering, which is no reset.

**Remainder.** If the destination's agent dies between that first region and the start, which follow within milliseconds, the bases are no longer exact and only the earlier inference applies.

**Tests.** `TestQEMUResetBeforeAMigrationAbandonsTheImportedRequests` and `TestRingsThatStartOneAtATimeKeepTheImportedRequests`. `TestQEMUResetBeforeAMigrationSurvivesACrashInTheNextStart` is an expected failure.
