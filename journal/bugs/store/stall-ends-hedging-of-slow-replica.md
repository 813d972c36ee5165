# After a short stall, reads wait for a slow replica for as long as it is slow

**Found by** a model tester of [the overload fixes](../../decisions/overload-recovery.md), which caused it. 0.4.0 does not have it.

**Symptom.** One store node answered after 500 ms, and a guest's 200 reads a second avoided it, with a mean of 17 ms. Another node was frozen for 2 s.
30 s later the mean was still 318 ms, and 62% of the reads took over 200 ms. Without the freeze, and on 0.4.0, the mean was 5 to 8 ms.

**Cause.** A read was overdue only in comparison with the disk's other reads. During the freeze all of them needed the slow node, so the estimate rose to its latency.
Afterwards no read was overdue, so none steered the next ones away. Two of three kept waiting for that node, which kept the estimate there.

**Fix.** Each attachment keeps the mean payload latency of each node. A read is also overdue after four times that of its segment's second fastest member, but not before 80 ms.
Fast members keep giving samples while a read waits for the slow one. In a backlog of two or three members the limit rises with it. The same case now has a mean of 4 to 16 ms.

**Rejected.** The first reply of a read as the measure: versions come from memory, so it is fast while all three devices are saturated.

**Cost.** None found: `TestOverloadEndsAfterItsCause` passes its 80 cases of links and CPUs with eight seeds, before and after. The benchmarks were not run.

**Limit.** A disk whose reads all stay in one run of 256 KiB samples only one member, and keeps the earlier rule.

**Test.** `TestReadsAvoidASlowMemberAgainAfterAnotherWasFrozen`.
