# Pacing pre-copy on a shared link

## Problem

Pre-copy filled the link's queue. With `scenarios/machines/shared-link.yaml` at 400 Mbit/s under CUBIC, the request p99 rose from
12.5 to 115 ms, and 9 requests passed 200 ms.

## Options

| Option | Verdict |
|---|---|
| A rate from the operator | Right for one disk load only. It stays as a further limit. |
| A priority qdisc | Reaches only the host's own queue, on an interface that the operator owns. Not built. |
| A rate that follows `TCP_INFO`'s round trip | That is an average, which lags when 16 streams share few acknowledgements. Not built. |
| One window per host, from each write's acknowledgement time (chosen) | Self-clocked, and the one place where priorities can apply. |

`SIOCOUTQ` tells when a write is acknowledged. That also removes the earlier writes of other sockets from the window, since the link is
a FIFO, so a dead or slow destination holds none of it.

## What went wrong

- **Order.** Writes that are admitted together reach the link in any order. Taking the order of admission as the link's made the window swing
  between 128 and 528 KiB in simulation, and turned weights of 4:1 into 1:4. Writes are now ordered by their return, with 1 ms of tolerance.
- **Stalls shrank the window.** With the least base latency of all flows, the drain fell from 325 to 294 Mbit/s. Now only a write that
  was sent after the first late one shrinks it. The final 326 to 356 Mbit/s also include the next change, and are from other machines.
- **Loopback lost 8%:** 7.4, 7.8 and 7.7 GiB/s against 5.9 (cold memory), 8.2 and 8.5 without the pacer, for six moves of 8 GiB on 32 cores. About half
  of the waiting was for probes, which drained a link that had no queue. They now run only after the window has shrunk, and that waiting
  fell from 3.4 s to 0.08 s in a local trace. The throughput was not compared again.
- **Doubling the window at each poll** overshot to 10 ms at a simulated 25 Gbit/s, and was dropped.
- **Requests of 130 to 230 ms** remained in every paced run, and the pacer was the suspect. A trace showed stalls of 50 to 160 ms with under 600 KiB in flight.
  With no migration, writing and deleting 256 MiB of tmpfs on the source gave 87, 144 and 164 ms. The likely cause is the hypervisor's handling of free pages.

## Open: jitter

If acknowledgements are often over 3 ms late for another reason, the window stays at its minimum. With simulated stalls of 12 ms on
average, 12 of 200 MB/s are used. That fits two sources in [waves of real guests](client-timeouts.md) that needed over 40 and over 60 s for 1 GiB, with 98 and 802 s
of steal time. Their windows were not observed.

The commit "Keep jitter from holding pre-copy at its minimum window" raises the target in that state, and reaches 48 MB/s in the simulation.
On the shared link under CUBIC it added 7.5, 6.4 and 4.0 ms to the p99, and one run had 20 requests over 200 ms. Its one wave of real guests, on other and
slower machines, rolled back 22 of 60 attempts, against 3 of 283 without it. A longer queue ahead of the pause would explain that, and so would the machines.
It is reverted until both versions have run on the same machines.

## Lending

`--total-bandwidth` gave each slot a fixed share. A share that is fixed at an attempt's start cannot follow the end of a wave, and a lasting
change would need a record. So the leader sends loans that expire. One attempt among 16 slots with 16 MiB/s ran at 13.7 MiB/s, where its share is 1.
The share of an open attempt that cannot use it is not lent.
