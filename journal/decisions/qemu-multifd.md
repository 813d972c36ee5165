# QEMU names the dirty pages, and the agents copy them

## Problem

A QEMU guest moved at 0.4 GiB/s, and a host of 480 GiB needs 5.2. One thread of QEMU wrote one FIFO, one goroutine encrypted it, and the
destination's QEMU allocated all memory in small pages before the first byte.

## Roofline

CPU-seconds per GiB. The agents' own copy is that of [memory-transfer.md](memory-transfer.md).

| Part | Source | Destination |
|---|---|---|
| QEMU's migration thread, which is serial | 0.05 | |
| QEMU's writes to a Unix socket, which the agent discards with splice | 0.25 + 0.05 | |
| TLS from and into guest memory | 0.8 | 0.65 |
| New huge pages | | 0.14 |

That is 1.95 in all, or 10 CPUs at 5.2 GiB/s. One QEMU thread writes at most 4 GiB/s to a socket, so no single stream reaches the target.

## Options

| Option | Verdict |
|---|---|
| Relay multifd to the destination's QEMU | 047c572's prototype took 4.1 to 4.5 CPU-seconds per GiB. The two QEMU versions must agree on sync points. |
| Decode multifd and forward its bytes, as 047c572 did | 2.9 to 4.1 GiB/s. Each channel needs flow control and an order among the channels. |
| **Read only the packets' offsets, and let `vmm/pages` send from the agent's mapping** | Shipped. A page is read after QEMU has cleared its dirty bit, so the order of packets does not matter. The pacer, zero pages and huge pages are the stand-in's. |
| `x-ignore-shared`, with dirty tracking by the agent | It needs a userfaultfd in QEMU's address space, and a scan of the page tables in the pause. Not built. |
| `switchover-ack`, so that the agent chooses the stop | It would permit pre-copy before a barrier. But QEMU syncs in a loop while it waits, and the agent must speak the return path. Not built. |

QEMU's copy into the sockets is pure waste, and no setting avoids it. The destination's QEMU has no multifd. It gets the main stream, into which the source inserts the
pages of firmware, flash and ACPI tables. For that the relay holds back the end of each RAM section until the next has begun.

## Keeping QEMU from stopping the guest early

QEMU stops the guest once it has *named* nearly all pages, and it names them faster than any link sends. The reader therefore blocks a packet until it is permitted.
While `query-migrate` shows more than the sockets can buffer, that difference is permitted. The rest is permitted packet by packet, after the destination has loaded it.

- Zero page detection is off. With it a socket buffer holds 45 MiB of pages, and the bound would be useless. An idle guest thus costs the source as much as a full one in QEMU, and nothing on the link.
- `avail-switchover-bandwidth` fixes QEMU's threshold at 256 KiB per millisecond of `downtime-limit`. Its own estimate would be the rate of the discard.
- **A hang in the first version:** device pages were taken only near the end of a round. OVMF's 4 MiB exceed that margin, so QEMU and the agent waited for each other.
- **A wrong round in the first version:** a sync between the check of the pass and `query-migrate` let one round send the next pass too. It then ended with almost nothing
  left, so the policy raised the threshold instead of throttling. In N10's script 3 of 6 attempts rolled back with 17 to 65 MB in the pause, and the script still passed. A throttle of 0% gave it away.

## An agent's death

The FIFO can be reopened by name, and a socket cannot. The first version let QEMU's migration fail, which resumes the only copy. That is safe, but `TestFaultsKeepThePromises`
requires a paused source, so a small process now shares the sockets and drains them if the agent dies in the pause. 047c572 used `pidfd_getfd`, which needs the permission to trace.
Before 9.2 even a pre-copy must not fail, so those versions keep the FIFO, as do guests under 256 MiB.

## Each change by itself

`tools/measure_qemu_migration.py --gib 8 --fill`, under KVM on 32 idle vCPUs, into warm memory:

| | GiB/s, whole attempt | First round | CPU-seconds per GiB: QEMU, source agent, destination agent |
|---|---|---|---|
| Plain QEMU with TLS and 16 channels, into new memory | 2.63 to 2.72 | | 1.1 and 4.3 in its two QEMUs |
| Multifd, huge pages and the channels, with 6 multifd channels in Go's poller | 3.1 to 3.8 | 3.5 to 4.3 | 0.48, 1.55, 1.02 |

An empty guest was no faster, so the discard was the limit: Go's poller woke a thread for every 32 KiB. With `poll` on the reader's own thread, on a machine with a load
of 75, an empty guest went from 1.4 to 1.6 GiB/s to 1.8 to 2.1, and the source agent from 0.62 to 0.50.

Huge pages were not measured apart from multifd. The next rows are on 32 idle vCPUs (Zen 3), with three to five attempts each. The launch adds 0.25 s to an attempt.

| Change | Multifd channels | GiB/s, whole attempt | First round | Verdict |
|---|---|---|---|---|
| `poll` on the reader's thread | 8 | 4.97 to 5.24 | 5.9 to 6.2 | |
| More channels | 16 | 3.30, 3.87, 5.93 | 3.7 to 7.1 | Erratic |
| Separate batches | 4 | 2.78 to 3.35 | 3.0 to 3.7 | |
| | 8 | 5.01 to 5.17 | 6.0 to 6.2 | No gain by itself |
| | 12 | 5.07 to 5.42 | 6.1 to 6.6 | |
| | **16** | 5.39 to 5.66 | 6.6 to 6.9 | Shipped |
| That, with 24 TLS channels | 16 | 5.28 to 5.61 | 6.4 to 6.7 | No gain |
| Separate batches, and 1.2 MB in QEMU's send buffers | 8 | 5.12 to 5.29 | 6.2 to 6.3 | 2%, and it needs `pidfd_getfd` and a raised `wmem_max` |
| Separate batches, and a splice pipe of 256 KiB | 8 | 4.88 to 5.07 | 5.8 to 6.0 | No gain |

There were two limits, and each hid the other:

- A multifd channel names only 0.8 GiB/s. Its writer is busy for a third of the time, and otherwise waits for the reader or for QEMU's migration thread.
- `Sender.Send` chooses its channels and windows for the pages that are dirty at its start, a few MiB. Whenever it was slower than QEMU, it never reached the end of the named pages, and sent
  the whole round on about four channels, with one `MADV_COLLAPSE` per huge page. A trace showed one batch from 23 MiB to the end of memory. Each batch now takes a snapshot of the marks,
  and grows until its rate matches QEMU's. On 8 cores that alone took the first round from 1.3 to 2.1 GiB/s.

The shipped code, in three runs of four attempts, each followed by plain QEMU with TLS and 16 channels into new memory:

| Run | CPU time that the hypervisor withheld | GiB/s, whole attempt | Plain QEMU | Pause, ms |
|---|---|---|---|---|
| 1 | 1% | 5.56 to 5.85 | 2.66 | 11 to 13 |
| 2 | 2% | 5.27 to 5.97 | 2.61 | 13 to 17 |
| 3 | 11% | **4.35 to 5.08** | 2.77 | 11 to 19 |

## What is left

An attempt costs 3.3 CPU-seconds per GiB: 0.47 in QEMU, 1.63 in the source's agent and 1.25 in the destination's, against the roofline's 1.95. The stand-in's copy takes 2.3 on this machine, and both keep about 23 of
the 32 vCPUs busy. So the limit for both ends on one machine is about 7 GiB/s, and the first round is within 7% of it. QEMU's useless copy and its discard are 0.95 of the 3.3, and about half of that is wake-ups, one for each 32 KiB.

These gained nothing measurable on 8 noisy cores: `read` instead of `splice`, spinning for 100 µs, and sleeping for 20 or 80 µs inside a packet.

Of the launch, `--version` takes 32 ms, QEMU's start 83, and one `qom-get` per CPU feature 97. Sending those commands at once gained nothing, since QEMU's monitor handles one at a time.

## A regression on the stream path

A guest from an old QEMU or an old agent still has its memory in QEMU's stream. The destination allocated huge pages in the background, beside QEMU's load. With one busy CPU that fell behind, and an idle guest of 4 GiB
rolled back in every attempt, after 91 to 100 ms: the source's FIFO holds 114 MiB of zero pages at the stop. The relay now allocates before it passes each chunk on, twice as much as the stream has covered, so
no acknowledgement waits for all memory and the allocation ends halfway. The same guest pauses for 15 to 30 ms.

## Costs

- Each outgoing migration has one more process, and up to 134 more descriptors.
- Small pages of a guest that e5a5bb6 booted stay small until it has moved once.
- The agent allocates the memory, so a failure to allocate is reported by the agent and not by QEMU.
- The driver depends on multifd's packet format, which QEMU keeps for migration between its versions. An unknown packet fails the attempt.
