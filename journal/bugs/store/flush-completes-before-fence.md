# A new boot completed a flush before it had fenced the old one

**Found by** a tester (a model) of the core, in an audit run and then with a partition. After a false `host confirm-down`, the old boot submitted a write after the new boot's first completion. It was acknowledged, and the new boot read it.

**Cause.** A flush needs no storage, so it completed without any fence. A read or a write likewise waits only for the fence of its own segments.

**Fix.** After a cold start, no device takes a request until every segment of every disk has its fence. A QEMU guest with a disk that its firmware leaves stopped therefore gets its first read up to 250 ms later.

**Second fix.** An agent's crash or a migration ended that wait, as a tester (a model) of guests read here. The partition's script with a kill of the new host's agent showed the same wrong read. The store client's state survives both, and its recovery is pending until the first fence. An adopted copy that was not yet held, and an incoming one, now wait if any disk has a pending recovery. A guest that moves during the recovery of a device reset also waits for all its fences. A destination of an earlier release does not wait.

**Tests.** `TestColdStartTakesNoRequestUntilEveryDiskIsFenced` and `TestAdoptionAndHandoffContinueTheWaitOfAColdStart`.
