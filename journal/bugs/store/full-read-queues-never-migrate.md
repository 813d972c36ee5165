# A guest with full queues of large reads never migrated over a slower link

**Found by** a tester (a model) of the known limits. Every attempt throttled the guest to 99% and rolled back at the pause deadline.

**Cause.** The throttle stops only vCPUs. A guest that runs for 1% of the time still refills its queues, so its disks dirtied memory at the store's rate.

**Fix.** While the guest is throttled, its disks dispatch reads at the same share of the link's measured rate, and at least 5% of it. Reads that wait are in the log and are carried. The limit ends with the attempt.

**Cost.** A throttled guest's reads, and the requests queued behind them, are slower until the pause.

**Test.** `TestReadLimitPacesReadsUntilItIsRemoved` and `TestThrottleAlsoLimitsDiskReads`.
