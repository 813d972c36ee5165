# The sources of a destination divide one window

## Problem

Each source's [pacer](pacer.md) keeps 512 KiB in flight whatever the delay, and sees only its own host. On a destination's link those minimums add up.
With links of 1 Gbit/s whose queues hold 10 ms, the residents' reads were dropped and waited for retransmissions.

## Options

| Option | Verdict |
|---|---|
| A lower minimum for everyone | A bulk reader on the destination would then starve pre-copy. |
| The destination admits few sources at a time | An admitted attempt can wait for a barrier or a slot, and start later. |
| The destination stops reading, or clamps its receive windows | Buffers of several MiB fill first, and a resumed socket sends in a burst. |
| The destination reports its number of sources | Shipped. Each keeps a second window for that destination, by the same rule, with its share of the minimum, and writes chunks in pieces of a quarter of it. |

Only the last was built. The report is the payload of `frameLaunched`, which 49cfade5 ignores. With one source, the second window limits nothing.

## A wrong guess: that dividing the minimum is enough

The first attempts of 16 sources then kept a queue of 750 KiB, and the next ones overflowed it again. A connection that is opened behind a queue takes it for distance,
and its window grew from 32 to 250 KiB. A source now keeps the lowest round trip of all its connections to a destination. When a new source joins, the others
send nothing for 15 ms, so that it measures the empty link.

With the residents using 40% of the link, 214 requests still took over 200 ms. The pieces were half a window, and the allowance for jitter, which the sources cause themselves, added up to 6 ms. It is now 2 ms.

## Results

Real processes in network namespaces on 8 busy vCPUs, one run each. Two residents make 1,000 requests a second, or 4,000 in the last rows. The destination received 112 to 115 MiB/s in every run.

| Sources | Guests each | Residents' requests over 200 ms, before | After | Mean latency before; after, ms |
|---|---|---|---|---|
| 16 | 2 of 64 MiB before, and of 32 after | 8,327 | 0 | 440; 7 |
| 16 | 1 of 256 MiB | 4,262 | 0 | 96; 8 |
| 4 | 4 of 64 MiB | 582 | 0 | 53; 7 |
| 4 | 1 of 256 MiB | Not run | 0 | 10 |
| 1 | 4 of 256 MiB | Not run | 0 | 9 |

## More than 16 sources

A share was at least 32 KiB, or two pieces, so beyond 16 sources the queue grew again. A smaller window is now kept on average: a source integrates its excess over time, and waits until it has repaid that, for at most 100 ms.
Smaller pieces would only have moved the limit, and were not built. Windows of 32 KiB or more work as before.

With 64 simulated sources at 1 Gbit/s (`TestSourcesOfOneDestinationBuildNoLongQueue`), the longest wait fell from 45 to 8 ms.
On real processes, 48 hosts each sent a guest of 32 MiB to one whose residents made 500 reads a second. All shared 5 vCPUs:

| The machine's load average | Build | Residents' requests over 200 ms | Their mean, ms | Packets dropped by the link | MiB/s |
|---|---|---|---|---|---|
| About 75 | Before | 1,431 of 7,756 | 123 | 3,683 | 113 |
| | After | 0 of 7,788 | 6 | 27 | 109 |
| About 250, with other tests on those vCPUs | Before | 1,724 of 8,805 | 144 | 641 | 98 |
| | After | 2,980 of 10,568 | 284 | 27 | 83 |

In the second pair neither build filled the link, so the requests probably waited for a CPU.

## What is left

- A share is at least 2 KiB, so the queue grows again beyond 256 sources. A drain opens 16 attempts by default, and a wave 4 per destination.
- The queue is 6 to 8 ms at 1 Gbit/s, as with one source. A switch with smaller buffers still drops packets.
