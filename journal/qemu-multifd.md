# QEMU's memory at line rate

## Problem

A QEMU guest moved at 0.4 GiB/s: one thread wrote one FIFO, one goroutine encrypted it, and the destination's QEMU first allocated all memory in
small pages. A mostly zero guest rolled back, because 9 bytes on the wire were 4 KiB of work for the destination, and QEMU paused with gigabytes
of that still queued.

## Designs

QEMU is confined to Unix sockets, and multifd connects to an address, so QEMU cannot be handed TCP sockets. Every design has the agent on the path.

| Design | Source | Destination |
|---|---|---|
| Sockets | QEMU encrypts with a key for the attempt (AES-128-GCM), and the agent splices to TCP. | The agent splices, and QEMU decrypts. |
| Relay | The agent encrypts the bytes without reading them. | It decrypts, and writes to QEMU's multifd. |
| Decode | The agent reads the page addresses, and sends its own frames. | It decrypts straight into the guest's memfd. QEMU has no multifd. |

Commit 7211870 has the first two as prototypes in `tools/qemubench`. 8 GiB of random data, QEMU 11.1.4, 16 channels, warm huge pages that are
allocated during the copy, loopback on 32 idle vCPUs, all real processes. Ranges of 3 or 4 migrations:

| | GiB/s | CPU-seconds per GiB: source | Destination |
|---|---|---|---|
| Sockets, the copy alone | 4.9 to 5.2 | 2.2 to 2.3 | 2.1 to 2.2 |
| Relay, the copy alone | 5.8 to 6.6 | 2.1 to 2.3 | 2.0 to 2.2 |
| Decode, first version, the copy alone | 5.4 to 5.5 | | |
| The same, from the command to its completion | 4.4 to 4.8 | 2.5 to 2.6 | 1.7 to 1.9 |
| with 12 channels; with 8 | 4.6 to 4.8; 3.2 to 3.8 | 2.4; 2.2 to 2.4 | 1.7 |
| with no flow control | 4.5 to 4.7 | 2.5 to 2.7 | 1.7 to 1.8 |
| with socket buffers of 1.2 MB | 5.0 to 5.2 | 2.3 to 2.4 | 1.7 |
| Plain QEMU with its own TLS over TCP, new memory | 3.5 to 3.6 | 1.2 | 4.3 to 4.4 |
| The same, memory allocated beforehand | 8.1 to 8.7 | 1.5 | 1.2 to 1.3 |

One process is both agents of a prototype, and its CPU time is split evenly.

Wrong guesses:

- That splicing is nearly free. GnuTLS writes each 16 KiB record by itself, and the design costs 1.7 CPU-seconds per GiB more than plain QEMU.
- That decoding would clearly beat the relay, since it saves a copy. Its first version used the same CPU time in total. It read 512 KiB before it
  encrypted any, and it pays for the product's pacing and turns, which the prototype lacks.
- That plain QEMU into new memory reaches 1.7 GiB/s. On memory that the machine's hypervisor has already backed, it reaches twice that.

Decode is shipped for what it knows, not for its speed:

- A zero page is sent only after the page has had data. Queued bytes are then proportional to the destination's work, on one stream too, and to an
  earlier release.
- The source holds QEMU near the end of its first round until the destination has allocated everything. On cold memory that took up to 1.9 s.
- It [finds the writes that TCG misses](tcg-stale-pages.md).
- No two QEMU versions need to agree on multifd's sync points or zero pages.

Its cost is a dependence on the format of QEMU's RAM sections, which is fixed for a machine type. An unknown element fails the attempt.

## The shipped version

It sends a packet as frames of 15 pages. With 5 channels on 10 busy CPUs, three migrations each, the source took 2.0 to 2.1 CPU-seconds per GiB with
whole packets, 1.7 to 2.1 with 15 pages, and 2.3 with whole packets and larger socket writes.

The channels then gained the pacer, compression, Reno and larger writes. With all of these, on another machine of the same size that still ran some
other work, 12 warm migrations reached 2.9 to 4.1 GiB/s, for 2.3 to 2.5 and 1.7 to 1.9 CPU-seconds per GiB. Plain QEMU was slower there too: 2.4 to
2.7 GiB/s into new memory, and 7.2 to 7.8 into allocated memory. The two versions never ran side by side, so **a regression is not ruled out**, and the
gain of small frames is unconfirmed on an idle machine.

About 0.25 s of each migration precedes the copy: QEMU's version, its start, and the inspection of its machine.

The first version moved a 48 GiB guest with 1 GiB of data at the first attempt, three times: in 21 s into cold memory, and in 3.1 s into warm, with
pauses of 11 to 13 ms. An almost empty 2 GiB guest moved at the first attempt 18 times of 18, on all three versions, at a load average of 120.

## What limits it

The source copies each byte into a Unix socket and out of it, for about 0.8 CPU-seconds per GiB that the stand-in does not pay. QEMU has no way to
track dirty pages without sending them: `x-ignore-shared` turns off both. Tracking them from outside needs a userfaultfd of QEMU's address space, and a
scan of its page tables in the pause, at about 1 ms per GiB. Not built.

## An agent's death

A socket whose peer dies fails QEMU's migration, and QEMU then resumes the guest, or before 9.1 may abort. So QEMU is given the agent's end of each
socket too, as it is with the FIFO. The next agent copies them back with `pidfd_getfd`, because the monitor is blocked while QEMU writes its last
state. That call needs the permission to trace QEMU. An agent without it uses one stream.

## Flow control

QEMU ends a round when its writes return. About 1 MiB per channel is then still on its way, which for 16 channels at 1 Gbit/s would be 130 ms of pause.
So only 2 channels send at once, and one more for each 96 MiB/s that they reach. The others hold one packet, which exceeds their socket buffer, so QEMU
waits for them. That is why the larger buffers above were not kept.

The first rule was one more for each 192 MiB/s. On a machine with a load average of 50, channels fell below that rate and lost their slots: 1.1 to
2.1 GiB/s, against 2.6 to 3.0 without the limit.
