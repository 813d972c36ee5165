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
