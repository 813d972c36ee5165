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

Single runs on 32 idle vCPUs, with all changes together. Each change was **not** measured by itself: the development machine had a load of 70 to 260.

| | e5a5bb6 | With these changes | Target |
|---|---|---|---|
| `full-host.yaml`, seconds | 31 | 15.4, then 11.3 | 6 |
| Its hosts' CPU-seconds per GiB | | 6.4, then 3.9 | about 2 |
| `fast-dirty.yaml`, times its memory | 2.6 | 3.2, before the second forecast below | 2.6 |

The difference between the two runs is probably cold memory, and the second may still have had some.
On the busy machine, `tools/measure_memory_copy.sh 2 12` cost 2.6 to 2.9 on the source and 2.5 to 3.4 on the destination, with pauses of 2.9 to 19 ms.
A profile there had these shares of all samples: clearing new pages 18%, `memmove` 14%, AES-GCM 10%, the kernel's socket copies 5%.

## What is left

Copies in user space cost more than the cipher. A page is copied three times on the source (into the frame, the record and the socket batch) and at least three times
on the destination. Reading long runs straight into guest memory, and writing them straight from it, would remove two of the six.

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
