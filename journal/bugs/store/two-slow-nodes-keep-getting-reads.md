# Reads queue on two slow links although the third node could send every payload (open)

**Found by** a model tester of the fix of [busy-links-recover-late](busy-links-recover-late.md), on real processes. No request fails or returns wrong data.

**Symptom.** Two guests ask for 170 Mbit/s of reads. Two store nodes' links drop to 40 and 10 Mbit/s, and the third has no limit. In 15 s, 7 to 84% of the reads took over 500 ms, in 8 of 8 runs.
Before that fix, 15 to 60% did in 5 of 8 runs, and none in 3. The machine was busy, so that difference is only an indication. 0.4.0 was slower than both in its one run. One slow link does no harm.

**Cause, from reading.** A read needs the versions of one slow member, which wait behind that member's payloads. A member is avoided only after an overdue read and only for 100 ms, and `getOverdueTime` follows the second fastest member, which is slow too.
Since that fix, a second member that still answers is not avoided at all.

**Tried.** Without that last rule, 12 cases in virtual time gave the same results, so undoing it is no fix. Choosing the payload's source by each lane's `payloadLatency` might be one. It was not built, since it needs the overload tests on many seeds and a benchmark.

**Test.** `TestReadsTakeTheirPayloadsFromTheOnlyFastLink` in `internal/store/storetest`, which is expected to fail.
