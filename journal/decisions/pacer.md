# One pacer per host

## Problem

On a link of 1 Gbit/s that disks used to 60%, pre-copy took 2 to 4% of their requests past 200 ms. TCP shares a link by connection and fills its queue
until packets drop, and channels multiply pre-copy's connections by up to 16.

## Options

| Option | Verdict |
|---|---|
| A rate that the operator sets | It exists as `--bandwidth`, and no value suits both an idle and a busy host. |
| A rate that follows the queueing delay | By arithmetic only: disk traffic is bursty, so a steady rate that takes 80% of the spare bandwidth loads the link to 92%, with a mean queue of 9 ms. |
| A window that shrinks when a delay threshold is passed, as in commit 047c572 | It took jitter for a queue, and used 12 of 200 MB/s. |
| `SO_SNDBUF` as the window | `net.core.wmem_max` caps it far below what a fast link needs. |
| Credits from the destination | They count the destination's allocation and scheduling as a queue. |
| A window of the delivered rate times two round trips plus 3 ms | Shipped. It grows while the queue is shorter than that and shrinks while it is longer, with no threshold. Twice the round trip's variation is added, up to 6 ms. |

The bytes in flight come from `SIOCOUTQ`, since [the counters of `TCP_INFO` drift](../bugs/agent/bulk-writer-starves-precopy.md). Those that wait for a slow receiver do not count, nor does a connection without an acknowledgement for 250 ms, so a frozen peer holds no window.
Later rounds precede first rounds, because a starved later round would throttle its guest. Channels use Reno, since BBR's pacing cost a quarter more CPU time in a prototype.

## Results

On the simulated links of `pacer_test.go` (idle, 60% disk traffic, 25 Gbit/s, 10 ms away, 5 ms of jitter), pre-copy gets within 12% of the spare bandwidth, and no disk request queues for 20 ms.

The first runs on shaped links with real processes timed out, on a machine with a load of over 100.
They did show the minimum at work. With the link apparently saturated by the disks' backlog, the first minimum of 256 KiB gave four attempts 11 MB/s together, and their guests were throttled by 95%.
The minimum is therefore 512 KiB, which is 4 ms of such a link.

## A wrong guess: that the window never binds on a free link

On 32 idle vCPUs the first version held an 8 GiB guest's first round to 2.4 to 2.8 GiB/s, at 1.2 CPU-seconds per GiB on each side, so only three CPUs of each were busy.
A goroutine dump on the busy machine had 14 of 16 channels waiting for the window. Bytes also stay unacknowledged while a receiver allocates or waits for a CPU, and the rule took that for a queue.

A queue delays every chunk, and a slow receiver only some. So the window now doubles after any interval in which one full chunk was acknowledged within 1 ms, and otherwise falls by at most half.
A link of 1 Gbit/s cannot give that evidence. In a simulation with late acknowledgements, the rate rose from 1.3 to over 1.9 of 2.1 GB/s; the doubling alone gave 1.8.

That was not the limit either: the rate stayed at 3 GiB/s. Sampled goroutine stacks then had most writers waiting for the pacer's *mutex*, whose holder was in `getsockopt`.
`TCP_INFO` takes the socket's lock, which a write of 256 KiB holds. A poll of 16 busy sockets outlasted its interval of 0.5 ms, so the next one began at once.
A poll now skips young writes, and a writer reads its own socket outside the mutex. That alone gave 8 GiB/s. A CPU profile could not show it, nor could four channels on 8 cores.

## A short queue does not protect the disks

Two hosts on links of 1 Gbit/s, which disk writes fill to 60%; real processes on 8 idle cores; one run per row unless it has two values. The disks' connections use BBR, the machine's default.

| Rule | Guests | Request p99; maximum, ms | Over 200 ms | Spare bandwidth used |
|---|---|---|---|---|
| The window alone | 8 of 64 MiB | 76, 102; 166, 268 | 0, 9 | 96% |
| One busy connection per MiB of window | 8 of 64 MiB | 46; 88 | 0 | 95% |
| The same, not counting a round trip's data, which long paths need | 8 of 64 MiB | 66; 206 | 1 | 95% |
| | 8 of 256 MiB | **21,566; 30,604** | 87,622 | 88 to 95% |
| Wait while the store's sockets have over 64 KiB unsent | 8 of 64 MiB | 19; 39 | 0 | 96% |
| | 3 of 256 MiB | 27; 72 | 0 | 100% |

The link's queue was under 3 ms at the median in every row. The requests waited in their own sockets: BBR keeps about two round trips of the *empty* link in flight, so any standing queue starves it, most of all beside a channel's Reno.
The regression script has guests without channels and passed with the first row, which hid that.

The last rule is shipped. Bytes that wait for a slow or silent store node do not count, nothing waits while the link has been proven free within 50 ms, and a host still sends a chunk every 15 ms.

## Reads on the destination

The source cannot see the store nodes' sockets. One guest of 512 MiB moved to a host whose guests' reads filled 30% of its 1 Gbit/s, on a busy machine, one run each:

| Store nodes | Channels | Request p99; maximum, ms | Over 200 ms |
|---|---|---|---|
| BBR | Reno | 4,393; 4,963 | 3,886 |
| BBR | BBR | 469; 565 | 1,073 |
| Reno | Reno | 17; 24 | 0 |

So the window is enough beside a loss-based sender. CUBIC, Linux's default, could not be selected in a namespace here. Both ends of a store link therefore select Reno now.
With that, on 8 cores of a busy machine whose default is BBR, one run each:

| Disk traffic on the link of 1 Gbit/s | Guests | Request p99; maximum, ms | Over 200 ms | Spare bandwidth used |
|---|---|---|---|---|
| Reads on the destination, 21% | 1 of 512 MiB | 17; 25 | 0 | 94% |
| Writes on the source, 61% | 1 of 512 MiB | 47; 87 | 0 | 98% |
| The same, in the regression script | 8 of 64 MiB | 61; 139, and 23; 45 without the wave | 0 | Not measured |

The last two rows are worse than with BBR. The likely cause is that Reno's backlog waits in the link's queue, where the rule for unsent bytes does not see it; they were not run alternately.
The scripts with 1% loss and a store node down, and with a Commit that is lost twice, still pass.

## What it costs

- One `getsockopt` per chunk, and a poll every 0.5 ms while the window is full.
- The pacer sees only its own host's sending, so [the sources of one destination divide their minimum](fan-in.md).
- Reno is slower than BBR on a long path that loses packets.
