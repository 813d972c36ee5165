# Stalls of a whole host

## Problem

An audit run found the drained host serving no disk for 230 ms, just before a pause. Apart from that, the paced wave's I/O stall had a p99 of 17 to 21 ms against 8 without a wave, always on one host at a time. These had two different causes.

A host's stall below is the longest time in which its guests submitted requests and none completed. Traces are `perf record` of context switches, wake-ups and CPU samples, with call graphs. Unless stated, runs had 16 CPUs of a machine whose other 16 were busy.

## The priority inversion

14 traced runs never showed a stall above 32 ms, but one showed its mechanism for 27 ms. The agent raised its threads one by one, from a thread of normal priority. A raised thread preempted that one, and then ran the Go runtime's background sweeper, which spins until every other sweeper has finished. That other sweeper was not raised yet, and was runnable but not running. The 300 ms limit of the priority did not help, because its timer starts after the raise. The runtime has several such loops, and `sched_yield` from a real-time thread never runs a normal one. The original 230 ms were not traced, but they also ended as a pause began.

The earlier guess, a thread started during the pause, is a second way to the same state.

`BenchmarkRaiseDuringCollections` has the loop that made it frequent: raise, sleep 1 ms and lower, while three goroutines allocate. Each run took 8 s, beside 16 busy loops in their own sessions.

| Variant | Longest cycle, three runs (ms) |
|---|---|
| No raise | 30, 37, 25 |
| As it was | 1,005, 1,008, 1,061 |
| The caller is raised first and lowered last, and new threads inherit the class | 403, 1,060, 1,002 |
| The same, listing first and pinned to its processor (shipped) | 74, 82, 100 |

The third row was expected to be the fix. Its raised caller still allocated and could be descheduled by the runtime, while the other threads were normal. In a trace of the last row no real-time thread ran for over 4 ms; what remains are waits at normal priority.

The whole system shows it too: half of `paced.yaml` with `GOGC=10`, beside 12 busy loops. The longest stall of a host was 403, 472 and 398 ms before, and 137, 104 and 129 ms after all changes on this page, on that overloaded machine.

**The launcher.** Inheriting the class would have passed it to a new guest. A fork is also a third way to the inversion: the forking thread cannot be preempted until its child, at normal priority, calls `exec`, which took up to 23 ms, and a collection waits for it. So a helper process forks. With the new raise it left the paced stall as it was: p99 20, 21 and 21 ms against 20, 16 and 20.

**Exempting long system calls.** Populating or freeing guest memory takes 5 to 25 ms, and did so at real-time priority if a pause was announced meanwhile. Commit f2308ec kept those threads normal. The stall's p99 was 13, 19, 15 and 18 ms with that, and 13, 22, 20 and 12 without. It was removed, since it brings back threads of two classes.

## Nobody polled the network

The stalls of 10 to 20 ms had been blamed on `vfork`, `mmap` and the page allocator. In the three longest of a trace, the agent instead had one or two threads sending a pre-copy round, and all others asleep on a futex. None was in `epoll_wait`. Go's polling thread runs the goroutine that it wakes, and starts no successor. A round on a fast link does not block, so the next poll came from the runtime's monitor, 10 to 20 ms later.

Both sides now yield after each chunk, which starts another thread.

| I/O stall p99, alternating runs (ms) | Before | After |
|---|---|---|
| Half of `paced.yaml` | 20, 22, 31 | 15, 14, 11 |
| `paced.yaml` on an idle machine, e4abdb6 against 544f361 | 20.8, 18.9, 17.1 | 13.7, 11.6, 10.3 |

The pause's p99 in the second row went from 2.1, 1.3 and 1.5 ms to 1.2 in each run.

An agent with one processor gains nothing, and in half of `storm-mixed.yaml` its yields seemed to cost: a mean p99 of 38 ms against 27, in six runs each. Without them it was 22 against 20. The whole scenario on an idle machine had 36, 15 and 24 ms before, and 18, 15 and 23 after.

The next full sweep had six cells with a pause p99 above 5 ms, against two before, but on another machine. Alternating e4abdb6 and the new code on one machine, three runs of seven cells, gave a worst cell of 3.9, 1.6 and 3.2 ms before, and 3.2, 2.1 and 2.1 after. The I/O stall at depth 1 without latency fell from 15, 17 and 17 ms to 7.5, 7.1 and 9.5. Those runs took 0, 10 and 7% more CPU time, which was not split between the changes.
