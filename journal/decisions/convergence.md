# When to pause, and how to throttle

## Problem

The first rules had only run against a model. On real guests they kept every pause far under 100 ms, but showed two faults.

- A guest that dirties 3 GiB/s sent its memory five to seven times, because each throttling step waited for two full rounds.
- Reads and writes dirty their buffers in bursts. Two rounds inside a burst counted as "no longer shrinking", and up to 10 MiB went into the pause.

Commit 87f3bdf has all candidates, selected by environment variables. The figures are three alternating runs on 8 vCPUs that other jobs shared, with real
processes and a loopback link of about 1 GiB/s. All runs were valid, with no rollback and no violation. Times are in milliseconds unless stated.

## Throttling

| Policy | Rule |
|---|---|
| Linear | After two rounds without progress, take 20% of the running time, then 10% more each time: the step sizes of QEMU's auto-converge. |
| Steps, the first version | After two such rounds, multiply the running time by 0.6. |
| Proportional | A round that leaves over half of the memory dirty multiplies it by the clean share at once. Otherwise as steps, with a later first step. |

One VM of 256 MiB, three handoffs per run, with the first pause rule. Sent is the most bytes of one attempt over the memory.

| Dirty rate | Policy | Longest pause | Progress ratio | Sent | Seconds for three |
|---|---|---|---|---|---|
| 3 GiB/s | Linear | 14.3, 6.4, 12.8 | 0.65, 0.81, 0.86 | 9.2, 11.1, 8.9 | 7.8, 8.6, 7.0 |
| | Steps | 14.3, 9.8, 13.0 | 0.70, 0.82, 0.78 | 5.8, 5.3, 5.3 | 5.9, 4.5, 4.7 |
| | Proportional | 2.0, 2.7, 2.5 | 0.68, 0.62, 0.67 | 2.2, 2.4, 2.4 | 2.7, 3.6, 2.6 |
| 1.2 GiB/s | Steps | 7.8, 4.7, 8.8 | 0.86, 0.72, 0.87 | 5.5, 6.9, 5.3 | 5.0, 10.8, 4.4 |
| | Proportional | 2.5, 2.6, 4.2 | 0.79, 0.72, 0.75 | 3.3, 2.2, 4.5 | 2.9, 3.7, 3.3 |

Proportional is shipped. It slows the guest more, for about half as long, so the work lost is about the same, and it sends half of the bytes. It also overshoots
enough that the last rounds still shrink, which shortens the pause.

The clean share works as a factor because a guest that is *r* times faster than the link leaves about 1/(2*r*) of its memory clean, which gives a new ratio of one half.
It is read when the round ends. Read later, it would throttle a guest that has only waited for a slow store.

## When to pause

| Rule | Pauses when the dirty set |
|---|---|
| First fit | fits the budget of 10 ms. This is the form of QEMU's rule. |
| Shrinking, the first version | fits, and two rounds have not shrunk it by a fifth. |
| Growing threshold | is under a threshold that starts at 128 KiB, and grows by a factor after each round that fits and does not shrink it. |
| Recheck | as above, and still is after the round trip that announces the pause. |

One VM of 37 MiB with 128 requests of 128 KiB pending on 50 ms storage, half of them reads. 50 handoffs per run, so p99 is the maximum. No rule throttled, and each sent
1.8 to 2.0 times the memory in 10 to 12 s, at a progress ratio of 0.97 to 0.99.

| Rule | Pause p50 | Pause p99 | Most MiB in a pause |
|---|---|---|---|
| First fit | 2.3, 3.1, 1.2 | 15.2, 13.8, 18.5 | 12.7, 11.2, 16.3 |
| Shrinking | 0.96, 0.83, 0.86 | 13.0, 8.9, 9.5 | 9.6, 8.6, 7.9 |
| Factor 2 | 0.85, 0.89, 0.79 | 2.1, 9.0, 1.8 | 1.3, 8.1, 0.9 |
| Factor 2, recheck | 0.92, 0.77, 0.90 | 4.4, 1.2, 3.8 | 1.7, 0.5, 3.0 |
| Factor 1.25, recheck | 0.84, 0.78, 0.79 | 2.4, 2.9, 1.3 | 1.7, 1.2, 0.02 |

With four such VMs on 32 idle vCPUs, factor 2 with the recheck still had a pause of 6.6 ms with 4 MiB, in one run of 60 handoffs. Factor 1.25 with the recheck is shipped.

### When the bursts never end

The same VM on storage with no latency rewrites its 16 MiB of buffers about as fast as the link sends them. 20 handoffs per run.

| Rule | Pause p99 | Throttled attempts | Progress ratio | Sent | Seconds |
|---|---|---|---|---|---|
| Shrinking, steps | 19.0, 16.8, 16.0 | 18, 18, 17 | 0.71, 0.76, 0.75 | 6.6, 6.0, 5.7 | 8.6, 6.4, 6.3 |
| Factor 1.25, proportional | 7.4, 5.6, 6.3 | 20, 20, 20 | 0.65, 0.65, 0.65 | 7.8, 8.9, 10.2 | 10.2, 8.9, 8.5 |
| The same with a budget of 20 ms | 23.5, 17.4, 18.7 | 7, 2, 12 | 0.87, 0.95, 0.72 | 13.0, 11.3, 12.2 | 13.6, 11.3, 14.2 |

The second row buys its pause with throttling: about 10 ms gained, for over 100 ms more at a fraction of the guest's speed. So the shipped rule does not wait for a smaller
dirty set once the guest is throttled. The larger budget avoids most throttling and doubles the bytes and the duration, and was dropped.

## The shipped combination

Measured afterwards, not alternating. In the first run with 50 ms storage, other jobs doubled the duration, and 9 of 50 attempts were throttled.

| Guest | Longest pause | Progress ratio | Sent |
|---|---|---|---|
| 3 GiB/s | 2.4, 12.2, 2.4 | 0.71, 0.67, 0.80 | 2.2, 2.4, 2.2 |
| 1.2 GiB/s | 6.1, 3.5, 6.4 | 0.84, 0.76, 0.87 | 3.7, 2.1, 5.1 |
| 128 KiB requests, 50 ms storage | 5.6, 2.0, 2.2 | 0.97, 0.99, 0.99 | 4.8, 1.9, 1.9 |
| 128 KiB requests, no latency | 11.2, 15.7, 16.3 | 0.67, 0.78, 0.75 | 8.6, 6.5, 6.4 |

## Known gaps

- A guest near the link's rate, or one whose small memory is mostly I/O buffers, still sends its memory more than three times.
- While the destination registers its grant with a slow store, the source sends a round every 250 ms or more, which a fast guest makes useless.

## The tail on channels

With channels, `fast-dirty.yaml` sent at most 2.7, 2.1 and 3.1 times its memory in three runs on 32 idle vCPUs. A log of the rounds on another machine showed the forecast working,
and then up to 20 rounds between 2 and 15 MiB. A round under 4 MiB takes one connection, which is slower than the guest, so the dirty set grows again; each turn raised the accepted size by only a quarter.

Once twice the memory and 512 MiB are sent, the first round that does not shrink the set to 0.6 now pauses if it fits the budget, and throttles otherwise. A model of such an oscillation went from 2.56 to under 2.2 times.
Small guests keep waiting for the end of a burst, which costs little.
On 32 idle vCPUs, five runs with this rule sent at most 2.0 to 2.2 times. The logs of two show that tail: the largest attempts had 6 to 24 rounds of 4 to 30 MiB, and the rule throttled each at about twice the memory.
