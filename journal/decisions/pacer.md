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

The bytes in flight come from `TCP_INFO`. Those that wait for a slow receiver do not count, nor does a connection without an acknowledgement for 250 ms, so a frozen peer holds no window.
Later rounds precede first rounds, because a starved later round would throttle its guest. Channels use Reno, since BBR's pacing cost a quarter more CPU time in a prototype.

## Results

On the simulated links of `pacer_test.go` (idle, 60% disk traffic, 25 Gbit/s, 10 ms away, 5 ms of jitter), pre-copy gets within 12% of the spare bandwidth, and no disk request queues for 20 ms.

Two runs on shaped links with real processes timed out, on a machine with a load of over 100. In the second, 13,991 of 14,036 requests of the control intervals took over 200 ms, so neither says whether the problem is solved.
They did show the minimum at work. With the link apparently saturated by the disks' backlog, the first minimum of 256 KiB gave four attempts 11 MB/s together, and their guests were throttled by 95%.
The minimum is therefore 512 KiB, which is 4 ms of such a link.

## A wrong guess: that the window never binds on a free link

On 32 idle vCPUs the first version held an 8 GiB guest's first round to 2.4 to 2.8 GiB/s, at 1.2 CPU-seconds per GiB on each side, so only three CPUs of each were busy.
A goroutine dump on the busy machine had 14 of 16 channels waiting for the window. Bytes also stay unacknowledged while a receiver allocates or waits for a CPU, and the rule took that for a queue.

A queue delays every chunk, and a slow receiver only some. So the window now doubles after any interval in which one full chunk was acknowledged within 1 ms, and otherwise falls by at most half.
A link of 1 Gbit/s cannot give that evidence. In a simulation with late acknowledgements, the rate rose from 1.3 to over 1.9 of 2.1 GB/s; the doubling alone gave 1.8.

## What it costs

- One `getsockopt` per chunk, and a poll every 0.5 ms while the window is full.
- The pacer sees only its own host's sending. Several sources that send to one destination each keep their minimum.
- Reno is slower than BBR on a long path that loses packets.
