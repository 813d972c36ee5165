# Consecutive migrations stall a slow disk (open)

**Found by** a model tester in the final check, also on 0.4.0. With 200 or 512 ms of storage latency, a new VM was migrated again as soon as each `vm migrate` returned. It completed no request until the migrations ended, for 22 s and 17 migrations. With 3 s between them, the longest stall was 2.8 s. No write was lost.

**Suspected cause.** A migration completes once the destination holds the disks. The next one then supersedes that owner before its recovery and replay have ended.

**Status.** No fix was tried, and it has no test.
