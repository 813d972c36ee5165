# One VM's bulk writes cut all pre-copies of its host to about 20 MiB/s

**Found by** a tester of the limits (a model).

**Symptom.** Beside a VM whose writes filled a link of 2 Gbit/s, a guest that dirtied 48 MiB/s was refused as writing its memory too fast.

**Cause.** While the store's sockets had 64 KiB unsent, `mustYieldToDisks` admitted one chunk per 15 ms, whatever the link's rate. A closed-loop writer always has that backlog.
A second cause showed only after the first was fixed: rounds under 4 MiB use the attempt's stream, which kept the machine's BBR and got 2 MiB/s behind the store's Reno.

**Fix.** Once the backlog has outlasted a second of yielding, pre-copy earns one byte per four that the disks deliver, and a later round two. The stream uses Reno.

**What failed.** With a fifth of the link in all rounds, the guest was still refused in one run of two: it needs a tenth even when throttled, and one slow round counts as a stall.
A quarter from the first backlog on was rejected by arithmetic, since disks that need 80% of the link would fall behind for the whole drain.
A first test for a lasting backlog only required one for four fifths of the time. Simulated disks that needed 70% of 1 Gbit/s met it, and fell 590 ms behind. Each end of a backlog now counts 200 ms against that second.

**Cost.** A writer that fills the link loses a fifth of it during a first round, and a third during later ones, instead of 7% at 2 Gbit/s.
Disks that need over two thirds of a link, and have had an unbroken backlog for a second, may keep it until the pre-copy ends.

**Result.** The guest moves in 9 to 10 s, in six runs of six. With the earlier test for a backlog, 2 of 17 runs were refused, on a machine with a load of about 100. The cause was not established.

## It failed again

At 5fc082d9 the case failed 2 of 2 runs on a nearly idle machine, and 5 of 5 on a busy one. It was not bisected: a trace of each round and each socket showed three causes that depend on the queue of the host's own interface, and so come by chance.

**Bytes that stayed in flight for good.** The pacer took them from `TCP_INFO`, as sent less retransmitted less acknowledged. Linux also counts a packet as sent when the host's own queue refuses it, and again when it is really sent.
Each refusal thus added up to 64 KiB for the life of the socket. In one run two idle channels had 694 and 444 KiB "in flight", over the whole window, and a round had 3 MiB/s. The store's sockets, which live far longer, hid their backlog in the same way.
The count now comes from `SIOCOUTQ`, for one more system call per read of a socket.

**A refusal after two short rounds.** At `--max-throttle`, two rounds in a row that did not beat the smallest dirty set so far refused the guest. One run left 3.8, 34 and then 11 MiB, and was refused while it recovered.
Small rounds use the attempt's stream alone, which had 12 MiB/s there, after a stall of 0.5 s. A refusal now needs stalled rounds that have sent for a second, or half of the memory, and a last round that did not shrink the dirty set.
A guest that cannot converge is throttled for that much longer.

**Small rounds on one connection.** With those two fixes the case passed on busy CPUs, and still failed 4 of 8 runs on quiet ones. Linux lets a socket queue a millisecond of its pacing rate on the interface, and at least two packets of 64 KiB.
Store connections that had never lost a packet kept a queue of 8.5 ms, behind which each connection of pre-copy had 15 MiB/s with all its credit unspent. The throttled guest dirtied 13, so each round on the stream undid those on the two channels.
While the disks saturate the link, a round or a pause now takes one open channel per 64 KiB. Other links are not affected.

**Result.** The case passes 14 of 14 runs, in 9 to 22 s, with pauses of 11 to 55 ms. A commit log on the source had no request over 200 ms in four runs before and four after the first two fixes, with means of 7 to 14 ms in both.

**Limits.** Two channels had as little as 26 of 228 MiB/s in a first round, and a guest under 256 MiB has only its stream. A fixed share would need a rate limit on the store's sockets, which was not built.
Bursts of writes under a second each get the whole link, by design. A writer that lacked CPU time made such bursts, and the guest was refused in one of four such runs.

**Tests.** `TestPrecopyKeepsAFifthOfTheLinkBesideABulkWriter`, `TestPrecopyTakesNoShareFromDisksThatNeedMostOfTheLink` and `TestPacketsThatTheHostsQueueRefusedDoNotStayOutstanding` in `internal/agent/pacer`,
`TestSmallRoundTakesTheChannelsOnlyOnAContendedLink` in `internal/vmm/pages`, and `TestOnlyALongStallAtTheThrottleLimitRefusesAGuest` in `internal/vmm/precopy`.
