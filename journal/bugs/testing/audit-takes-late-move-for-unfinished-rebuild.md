# The audit took a late rebalance for an unfinished rebuild

**Found by** one run of `tools/audit/run --seed 4101 paced-removal` at 1fa674e0 on a busy machine, and traced by a model tester.

**Symptom.** `unfinished_rebuild` for one of 201 segments, and rebuilt replicas that first voted as late as 50 s.

**Cause.** No rebuild had stalled. All 122 voted by 20 s, within 2 s of the killed node's return, as the 121 of a run of 49cfade5 did.

1. The wave took 54 s instead of about 20. An agent's restart waited 14 s, and four VMMs' starts 12.5 s. Each wait began within 2 s of the end of a run of `test/network` on that machine, which then [holds the RTNL lock](../../measurements/tests-on-a-slow-machine.md#a-vmms-start-waits-for-the-rtnl-lock). That was inferred from the times. Without such runs, the wave took 18 s at 49cfade5 and 22 s at a0bc8d33, once each.
2. So the scenario's removal ended under load, at 48 s, and the empty node began to take replicas back. Those were the late votes.
3. One such move began 0.4 s after its segment's last write. Voters record only writes and new fences, so the move's version had only the learner's record. The checker counted the voters of that version, and found none.

**Fix.** The checker takes the last version in which any member has voted. It still requires three voters of that version after the failure. The saved history then passes.

**Test.** `test_move_that_begins_after_the_last_write_keeps_the_previous_verdict` in `tools/audit/test_checker.py`.
