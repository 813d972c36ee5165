# The full storm on separate machines

## The question

Do 2,000 pauses that are released together, each with 1,024 requests in flight and a thin disk of 1 TiB, have a p99 under 100 ms, with a store node down and the leader killed? Do 99.5% of them begin within 100 ms?

One machine cannot answer it. At 0.9 ms of CPU time each, 2,010 pauses need 57 ms of all 32 cores, and they compete with 268 agents, 12 store nodes and two million replays that a real fleet spreads over other machines. The same scenario with 30 VMs on one machine is valid, with a pause p99 of 2.1 ms and a spread of 0.5 ms.

## The smallest cluster

`scenarios/machines/storm-full.yaml` has 15 guests on each of 134 sources. One machine of 4 cores takes one source and one destination, since fewer machines would again put several hosts' pauses on the same cores. Each of the 12 store nodes gets 4 cores, as does each of the 3 controllers, and the benchmark gets 8 for its checker.
