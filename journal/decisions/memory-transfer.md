# Memory over several connections, into huge pages

## Problem

`full-host.yaml` moved 1.3 GiB/s, and a host of 480 GiB needs 5.2. One TLS stream keeps one CPU busy on each side, the destination allocated
all memory in small pages before the first byte arrived, and a host ran two such copies.

## Roofline

CPU-seconds per GiB, from a prototype on the same machine type:

| Part | Source | Destination |
|---|---|---|
| AES-128-GCM in Go | 0.25 | 0.23 |
| TCP over loopback | 0.34 | 0.16 |
| TLS with batched socket calls, in all | 0.82 | 0.65 |
| New small pages; new huge pages | | 1.25; 0.14 |
| Huge pages that the hypervisor has reclaimed ("cold") | | about 4 |

With 16 streams the prototype reached 11.3 GiB/s at 0.9 + 1.1. So 10 GiB/s needs 20 of the 32 CPUs, and no slack for further copies.

## Options

| Option | Verdict |
|---|---|
| Frames of AES-GCM keyed by the TLS exporter | 0.55 + 0.50 in the prototype. Rejected: a record layer of our own, without rekeying. |
| A channel as a raw byte stream into guest memory, as in commit 047c572 | Saves a copy on each side, but each driver needs its own reader, and that commit did not pass 9.4 GiB/s either. |
| A channel as an ordinary stream of chunks | Shipped. The budget, the framing and `LoadChunk` stay as they were, and both drivers can share `vmm/pages`. |
| Channels and huge pages for every guest | Rejected. Huge pages lengthened the pause of small guests in that commit, and a storm would open thousands of connections. |
| Allocation at the launch | It delays the first byte and allocates holes. The source instead names the huge pages that have data, 32 MiB ahead of them. |

## Results

Channels and huge pages together took `full-host.yaml` from 31 s to 11, and an 8 GiB guest's first round to 3 GiB/s. The rest was one lock, and then CPU time.
Each row is the first round of 8 GiB on 32 idle vCPUs (Zen 3), as the range of three attempts on warm memory. The same code varies by about 5%.

| Change, by itself | GiB/s | CPU-seconds per GiB | Verdict |
|---|---|---|---|
| Before | 2.65 to 3.05 | 1.1 + 1.1 | |
| [The pacer reads no socket that is being written](pacer.md) | 7.1 to 8.5 | 1.45 + 1.54 | Shipped. The rows below start from it. `full-host`: 7.8 and 8.3 s. |
| No `runtime.Gosched` after each chunk | 9.1 to 9.4 | 1.25 + 1.32 | Shipped as one yield per 4 ms and channel, since the yield also starts the network poller. |
| TLS writes straight from guest memory | 7.8 to 8.1 | 1.36 + 1.56 | Shipped. |
| TLS reads straight into guest memory | 8.1 to 8.2 | 1.42 + 1.38 | Shipped. Both: 8.3 to 8.7. |
| Chunks of 1 MiB | 7.9 | 1.46 + 1.56 | Nothing while they pass through buffers, which then exceed the L2 cache. |
| No pacer at all | 8.4 to 8.6 | 1.36 + 1.51 | Its cost. |
| `poll(2)` on the channel's thread instead of Go's poller | 7.7 to 7.9 | 1.46 + 1.55 | No gain. |
| 24 channels; allocation 8 MiB ahead; a small `SO_SNDBUF` | 7.3 to 8.0 | | No gain. |

The shipped ones together are commit 68e7828: 9.0 to 10.7 GiB/s at 1.15 + 1.19, and `full-host` in 6.3 to 6.9 s. From there:

| Change, by itself | GiB/s | Verdict |
|---|---|---|
| A yield after each chunk again; every 16 ms | 8.7 to 9.4; 9.4 to 9.8 | 4 ms stays. |
| Windows that do not shrink at the end of a round | 9.7 to 10.0 | No difference at this size. Shrinking is kept for QEMU's batches of a few MiB, and was not measured there by itself. |
| Socket calls of 128 KiB; reads of 64 KiB; 4 MiB unsent | 8.9 to 9.9; 10.2 to 10.5; 9.5 to 10.1 | Noise. |
| 24 channels on 16 or 24 CPUs | 10.4 to 10.9 | At most 5%, for half as many descriptors again. Not shipped. |
| Chunks of 1 MiB | 10.8 to 11.2, at 1.06 + 1.13 | Shipped while the pacer's window is at least 16 MiB. |
| 12 writers instead of 16, in `full-host` | 6.5 s | So the writers' count is not its limit. |

A read into guest memory can block for as long as the source is silent. It therefore holds only a reference to the mapping, no lock that the copy's destruction needs,
and the last chunk is refused while such a read is open.

## What is left of the first round

With chunks of 1 MiB it reaches 10.4 to 10.6 GiB/s while the hypervisor withholds no CPU time, and 9.2 to 10.2 on two machines where it withheld 3 to 10%. **The worst run misses 10.**
A profile of both agents on 32 vCPUs, where they take 2.3 CPU-seconds per GiB:

| Part | Share |
|---|---|
| AES-GCM | 30% |
| Copies inside Go, most of them in `crypto/tls` | 18% |
| Copies into and out of the sockets | 17% |
| Clearing huge pages | 6% |
| Spin locks' releases, which stand for wake-ups | 5% |

| Attempt, alternating with 16 channels at 10.4 to 10.6 | GiB/s | CPU-seconds per GiB |
|---|---|---|
| 24 channels | 9.9 to 10.2 | 1.16 + 1.26 |
| 32 channels | 9.8 to 10.1 | 1.16 + 1.27 |
| Afterwards, 24 writers on 24 or 32 channels | 9.9 to 10.8 | 1.15 + 1.21 |

About 24 vCPUs are busy in every variant, so the rate is within 10% of the prototype's 11.3. More needs less CPU time per byte, and so a record layer of our own or kernel TLS.
Go has no VAES code, which OpenSSL shows to be 2.7 times faster. Two real hosts would have twice the CPUs.

## A full host

`full-host` needs 4.0 s at 10 GiB/s, and took either about 4.5 s or over 6. A timeline of a run of 6.0 s had its last pause at 4.8. The pacer ends concurrent copies together, so their four pauses counted as
a storm, and the source [deferred its teardowns](work-order.md) for over a second. Only the pauses of a barrier do that now.

Its I/O stall p99 is 19 to 32 ms, against 7 to 14 in e5a5bb6, which took 31 s on two CPUs. The benchmark gives the source 16 Go processors, and 16 writers took them all. One run per value, on 32 vCPUs:

| Writers; channels per guest | Last pause, or safe to reboot in brackets, s | Stall p50; p99, ms | Request p99, ms |
|---|---|---|---|
| 16; 16 | 4.5 | 16, 13, 16; 24, 23, 26 | 16, 13, 14 |
| The same, with a yield every 0.5 ms | | 14; 22 | 14 |
| **12; 16, shipped** | 4.8 | 10; 21 | 10 |
| 12; 12 | | 14, 14; 32, 22 | 11, 10 |
| The same, on a machine whose vCPUs waited for 3 to 10% | (5.6, 5.4, 6.4) | 12, 13, 17; 19, 26, 26 | 14, 13, 16 |
| 8; 8 | | 8; 32 | 7 |

The writers now leave a quarter of `GOMAXPROCS` free, which changes nothing for an agent that has all CPUs. **No variant lowered the p99, which is the longest of 15 stalls.**
The slow requests are spread over all hosts and stages: up to 20 ms pass before the guest submits, and up to 21 before a store node sees the write. Go's stops for garbage collection took up to 10 ms.
That suggests waits for a CPU on a machine that carries both ends of the copy, and is not proven. In two of three runs, most guests of the source also waited for about 28 ms when the drain opens its first attempts.

The first run on cold memory had one pause of 35 ms, which is unexplained.

With [slots for the destination's loads](load-slots.md), three runs took 5.1, 5.1 and 5.2 s with a stall p99 of 20, 15 and 16 ms, and a later, disturbed one 5.5 s with 15. They did not alternate with the release.
**4 s and 12 ms are both missed.** The hosts, store nodes and guests used 120 to 125 CPU-seconds, which is 3.8 s of all 32 vCPUs, and the stalls need idle ones. Only less CPU time per byte can meet both.

## Convergence

A faster link made `fast-dirty.yaml` worse: the guest now almost converges, so it was no longer throttled and took many long rounds.

- The first fix forecast the remaining rounds as a geometric series, and throttled once to keep the total under 2.2 times the memory. It sent 3.2 times.
- **Wrong guess:** that a round sends what the last one left. The stand-in collects dirty bits just ahead of its copy, so a round also sends about as much as it leaves,
  and scattered pages are slower than the first round's. The forecast now models that, aims at twice the memory, and is repeated after every long round.
  In a model whose later rounds are 1.4 times slower, it stays under 2.6.

The price is throttling for guests that dirty memory at a half to two thirds of the link's rate or more, which would have converged by themselves.

## A test that tested nothing

The first test of a failing channel found the connection by its `TCP_NOTSENT_LOWAT`, and passed. Its log showed that the migration had *completed*:
store links have the same limit, so it had cut one of those. It now also checks the congestion control.
