# Reads queue on two slow links although the third node could send every payload

**Found by** a model tester of the fix of [busy-links-recover-late](busy-links-recover-late.md), on real processes. No request fails or returns wrong data.

**Symptom.** Two guests ask for 170 Mbit/s of reads. Two store nodes' links drop to 40 and 10 Mbit/s, and the third has no limit. In 15 s, 7 to 84% of the reads took over 500 ms, in 8 of 8 runs.
Before that fix, 15 to 60% did in 5 of 8 runs, and none in 3. The machine was busy, so that difference is only an indication. 0.4.0 was slower than both in its one run. One slow link does no harm.

**Cause.** A read needs the versions of one slow member, which wait behind that member's payloads. A member is avoided only after an overdue read and only for 100 ms, and `getOverdueTime` follows the second fastest member, which is slow too.
Since that fix, a second member that still answers is not avoided at all.
Slow reads also start to ask all three members for the payload, which put 3.8 s of it on each slow link at once.

**Fix.** While a usable member sends its payloads within 2 ms, a member that takes 20 ms or more is *far slower*. No read then asks all members at once, and if two are far slower, each gets one payload request per 100 ms. One fast reply ends that.

| Rule | 90th percentile in the test | Mean latency in the 10 s after a restart with CPUs at 80%, 25 seeds |
|---|---|---|
| Before, also without the rule for a second member | 2,367 ms | 64 ms |
| After a slow reply, avoid the member for as long as that took | 633 ms | |
| One payload per 100 ms from a member 16 times slower than another | 423 ms | |
| That, and no read that asks all | 45 ms | 87 ms, and one seed 3.9 times as long |
| That, with the steering only if two are slow | 93 ms | 91 ms |
| Shipped: the fast member must be within 2 ms, at any ratio | Under 300 ms | 64 ms |

A ratio takes a node that has just returned for a fast one, and it probably then builds a backlog of its own. Excluding a member after a stale payload did not help, nor did asking only one slow member for its versions.
With the shipped rule, all 250 cases with busy links or CPUs end in time. 194 have the same latencies as before, and the others 0.78 to 1.29 times the mean.

**Result** on real processes, alternately on a busy machine: 0.2, 0.1 and 0.1% of the reads took over 500 ms, against 0, 32 and 41% without the fix.

**Limit.** If the third node takes over 2 ms too, the earlier rules apply.

**Test.** `TestReadsTakeTheirPayloadsFromTheOnlyFastLink` in `internal/store/storetest`.
