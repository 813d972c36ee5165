# Links that are 80% used recover late from a scan, or a store node's restart or freeze

**Found by** `TestOverloadEndsAfterItsCause`, in 2 of 375 cases. It was not tried on real processes.

**Symptom.** 10 s after the node is back, the mean latency is still 50 to 450 ms instead of 4 to 20, and falling.

A later search with 45 seeds also found two cases that stayed at 50 ms instead of 3, with no sign of falling.

**Causes.** A late read steers the next ones away from its member for 100 ms. At 80% that overloads the other two, which are then avoided in turn. Without any steering, one of the two cases ended in time, and a frozen node's took far longer.
A restarted node also pulled the same blocks from both peers at once.

**Fix.** For 500 ms after one member was avoided, no other is, unless it is silent. A catch-up waits up to 2 s while the other peer's runs, and then finds little left.
The first change alone fixed the three failing cases, but two of 35 restarts then missed the limit, against one before. With both, those 35 pass, and so do 120 cases on new seeds with busy links or CPUs.

**Cost.** Two slow members that still answer are not both avoided. A frozen peer can delay a catch-up or a verification by 2 s. No benchmark on real processes was run for this change.

**Limit.** The scan of seed 46 kept the links 95% busy for those 10 s, 98% of that with payloads that a guest needed, and now ends in the ninth second. So little is left to gain, and a longer backlog misses the limit unless the scan gets a smaller share, as it does in a real node's fair queues.

**Test.** The cases with busy links of `TestOverloadEndsOnSeedsThatOnceFailed` in `internal/store/storetest`.
