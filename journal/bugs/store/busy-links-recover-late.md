# Links that are 80% used recover late from a scan, or a store node's restart or freeze

**Found by** `TestOverloadEndsAfterItsCause`, in 2 of 375 cases. It was not tried on real processes.

**Symptom.** 10 s after the node is back, the mean latency is still 50 to 450 ms instead of 4 to 20, and falling.

**Cause.** The node gets its backlog, or its copies, at the link's full rate, so its reads go to the other two, which then exceed their own links.
In the restart it also copied 6,800 blocks for disks of 4,608, so the two peers probably sent the same ones.

**Open.** Steering reads earlier made it much worse ([the decision](../../decisions/overload-recovery.md)). Pulling from one peer at a time was not tried.

Which seeds miss the 10 s changes with any change to hedging. Since useless hedges cost more, 1 of the 375 does: a scan, with 35 ms in the tenth second. The restart passes only just.

**Test.** `TestScanOverBusyLinksEndsInTime` in `internal/store/storetest` is expected to fail.
