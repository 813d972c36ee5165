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

That change and 8 multifd channels were **not** measured on 32 idle cores. Huge pages were not measured apart from multifd.
The launch adds 0.26 s to each attempt, so an 8 GiB guest needs a first round of 6.3 GiB/s for 5.2 in all.

Next, if the discard is still the limit: larger buffers for QEMU's sockets, and a `Sender.Send` that keeps running while pages are named, instead of one call per batch.

## Costs

- Each outgoing migration has one more process, and up to 70 more descriptors.
- Small pages of a guest that e5a5bb6 booted stay small until it has moved once.
- The agent allocates the memory, so a failure to allocate is reported by the agent and not by QEMU.
- The driver depends on multifd's packet format, which QEMU keeps for migration between its versions. An unknown packet fails the attempt.
