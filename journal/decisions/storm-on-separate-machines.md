# The full storm on separate machines

## The question

Do 2,000 pauses that are released together, each with 1,024 requests in flight and a thin disk of 1 TiB, have a p99 under 100 ms, with a store node down and the leader killed? Do 99.5% of them begin within 100 ms?

One machine cannot answer it. At 0.9 ms of CPU time each, 2,010 pauses need 57 ms of all 32 cores, and they compete with 268 agents, 12 store nodes and two million replays that a real fleet spreads over other machines. The same scenario with 30 VMs on one machine is valid, with a pause p99 of 2.1 ms and a spread of 0.5 ms.

## The smallest cluster

`scenarios/machines/storm-full.yaml` has 15 guests on each of 134 sources. One machine of 4 cores takes one source and one destination, since fewer machines would again put several hosts' pauses on the same cores. Each of the 12 store nodes gets 8 cores for the replays, each of the 3 controllers 4, and the benchmark 8 for its checker.

## Result

[The figures](../measurements/published-separate-machines.md#storm-with-full-queues) miss the target: p99 148 and 163 ms. A run takes 210 s, or 38 core-hours. The clocks were stepped to the benchmark's before each.

| Phase (ms) | Run 1, p50 and p99 | Run 2, p50 and p99 |
|---|---|---|
| Stop | 0.4, 16 | 0.3, 9.4 |
| Load | 12.5, 68 | 12.6, 59 |
| Commit | 6.9, 85 | 7.5, 92 |

**The tail is a few machines.** A machine takes part in 30 attempts, or 1.5%, so one starved machine sets the p99. In run 1, four sources had 14 or 15 attempts of 80 ms or more, with 144 to 380 s of steal time each. In run 2, leaving out the five worst machines one by one gives a p99 of 125, 123, 102, 81 and 70 ms, and leaving out more changes nothing.

**A wrong guess.** Replacing the 13 machines with over 100 s of steal time (numbers 29, 35, 39, 40, 56, 88, 100, 106, 110, 113, 123, 125 and 140) was expected to remove the tail. The five worst of run 2 had had only 18 to 73 s in run 1. Starvation moves between machines within minutes, so no selection before a run helps. A third run was not made for that reason.

**The median is the product's.** The roofline is two round trips of 2.3 ms and 30 x 0.3 ms of CPU time on 4 cores, about 7 ms, against 20. Load alone takes 12.5 ms with 80 KB of last pages. It has no profile. One lead: the agents run at real-time priority in a pause, and these machines' tunnels are ordinary processes on the same cores.

Run 2's spread is that of all starts. The report has the spread of 99.5% only since these runs.

## One machine for each host

The second question was whether the tail came from machines with both a source and a destination. Each of the 268 hosts got a machine of 2 cores, the same total.
The report now logs each attempt, and each machine sampled its CPU states every 100 ms. No run had a violation or an I/O error, and every pause carried 1,024 requests.

| Run | Change | Machines left out | Pause p50, p99, p99.9 (ms) | Rolled back | Spread of 99.5%, and of all starts (ms) |
|---|---|---|---|---|---|
| 3 | A last round for over 32 KiB | None | 13, 144, 301 | 23 | 276, 276 |
| 4 | And replays wait up to 120 ms | 66 of 334 host machines | 14, 79, 144 | 9 | 21, 26 |
| 5 | The same | 66 of 334 | 15, 73, 89 | 0 | 33, 156 |
| 6 | The same | 66 of 334 | 14, 79, 132 | 0 | 153, 391 |

Machines were left out **before** each run, by a probe of 15 s that adds up the stalls of over 10 ms of a real-time thread on each core, plus 0.7 of the previous score. The best 134 became sources.
Two thirds of the machines had almost no stall, and the worst 1.4 s.

**The median was bytes.** A host's 15 pauses each sent 80 KB over a tunnel of 100 to 200 MiB/s, which is 6 to 12 ms. The guess of real-time agents starving the tunnel was not needed.
The round 32 ms before the barrier now runs for over 32 KiB, not 128. On one machine that alone took the median from 53 to 4 KB and did not change the pause, 2.8 against 3.3 ms on a busy machine.
Here it left 8 to 20 KB, and Load fell from 12.5 to 7.3 ms together with the new layout. Sending only a page's changed bytes was considered and not built: it would help only the stand-in, since QEMU sends its own last pages.

**The tail of run 3 had two causes.** 22 of its 30 pauses over 100 ms were of two sources, with 77% and 67% steal time in those 100 ms. Their pauses ended at common instants, so the whole machine had stood still for 120 to 240 ms.
Six others had a Commit that took 160 to 200 ms, to a slow destination, and that left 45 to 60 ms after that destination's first. At 60 ms it began its deferred replays, 18 MB, probably ahead of its answer.
Replays now wait for up to 120 ms, which outlasts the pause deadline. That change and the selection of machines came together, so the gain of each is not known. It costs the other guests of a host up to 60 ms more stall, only while a pause is stuck.

**Selection by earlier steal time fails, again.** Dropping the 70 machines with the most steal time in run 3's own warm-up would have left a p99 of 151 ms.

**The store's machines were not selected in runs 4 to 6,** and one had 59% steal time. With another node down, about half of the disks needed it for a quorum, which fits their hold after 9 to 30 s instead of 6.
The late starts of run 6 were spread over many hosts, and most had sent nothing for over 300 ms, which fits an announcement that waited for that node's echo. Neither was confirmed.

| Run 3: a host's last VM (s) | Half | 90% | The last |
|---|---|---|---|
| Command received | 2.2 | 2.5 | 77.4 |
| Pause begun | 40.08 | 40.09 | 110.7 |
| Resumed | 40.12 | 40.16 | 110.8 |
| Disks held | 46.5 | 47.0 | 119.8 |

Sources and destinations were 76% and 86% idle until then: they waited for the store, whose injected latency is up to 35 s, to answer the first echo. The last four hosts repeated a rolled-back attempt, and waited for that echo again.
The roofline of a pause is two round trips of 2 ms and 15 x 0.3 ms of CPU time on 2 cores, about 6 ms, against a median of 14.

## With the store's machines selected too

The last question was whether the starts then stay together, and the holds short. These runs are of commit 36649c1, on a new set of machines. The same probe left out 72 of 340 host machines and 6 of 18 store machines before each.
That commit also prepares a host's attempts 350 ms apart and postpones garbage collection, so the gain of the selection by itself is not known.

| Run | Pause p50, p99, p99.9 (ms) | Rolled back | Spread of 99.5%, and of all starts (ms) | Hold p99 (s) |
|---|---|---|---|---|
| 7 | 11, **79**, 113 | 13 | 55, 100.3 | 5.9 |
| 8 | 11, **54**, 79 | 1 | 28, 83 | 5.9 |
| 9 | 11, **54**, 69 | 0 | 16, 58 | 5.9 |

The p99 is under 100 ms in all three, and 99.5% began within 100 ms. The benchmark calls run 7 invalid, because its own rule covers every start. The holds are short again, as a starved store machine had predicted.

| Run 9: a host's last VM (s) | Half | 90% | The last |
|---|---|---|---|
| Command received | 1.01 | 1.05 | 1.06 |
| Pause begun | 42.68 | 42.68 | 42.73 |
| Resumed | 42.70 | 42.74 | 42.77 |
| Disks held | 48.4 | 48.7 | 49.2 |

Until then the sources computed for 12% of their time and the destinations for 9%, and they waited for their hypervisor for 4% and 5%. The rest was the wait for the store's injected latency.

**A p99 of 50 ms is missed.** The median is within twice its roofline of 6 ms. What stands in the way is the machines: with a p99 of 27 to 32 ms for Load and 21 to 39 for Commit, which take 6 and 4 at the median, a few of them stall in each run, and no probe finds them all in advance.
Dedicated cores would show the product's own tail.
