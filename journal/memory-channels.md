# Several connections for one VM's memory

## Problem

A stand-in moved at 0.65 GiB/s over one TLS stream, after a launch that allocated all of its memory. A prototype with 16 streams, huge pages and blocking sockets reached 11.3.

## Design

A channel is a byte stream and not a sequence of frames, so that long runs of pages go from TLS into guest memory with no buffer between. Senders claim windows of 32 MiB from a counter, so a slow channel sends less. The stand-in's pause stays on the attempt's own stream, which needs no further round trip. Its budget must therefore use that stream's rate: at 9 GiB/s it would admit 90 MiB.

All channels of a host take turns on half of its processors, because the Go runtime polls sockets only every 10 ms once none is idle. That comes from reading the runtime. The one comparison with and without turns met a contended hypervisor and showed nothing.

## Results

An 8 GiB guest on 32 idle vCPUs, warm memory:

| Commit | Change | GiB/s | CPU-seconds per GiB: source; destination |
|---|---|---|---|
| af9b425 | Channels and [huge pages](huge-pages.md) | 7.3 to 7.6 | 1.39 to 1.48; 1.49 to 1.65 |
| 96ca065 | Reno, writes of 264 KiB, 1 MiB unsent, a cheaper collapse, and also the new pacer | 8.0 to 8.6 | 1.32 to 1.37; 1.26 to 1.34 |

Each change by itself was measured only on 10 overloaded vCPUs. These are the source's least CPU-seconds per GiB among 7 migrations of 1 GiB, in up to two passes:

| Variant | CPU |
|---|---|
| None | 1.94, 1.52 |
| Larger writes and the cheaper collapse | 1.49, 1.35 |
| Those, and more unsent bytes | 1.18, 1.30 |
| Those, and Reno instead of BBR | 0.99, 1.11 |
| Those, without the pacer | 1.28, 1.37 |
| Those, without turns | 1.31 |
| Those, without a yield per call | 1.34, 1.26 |

Reno is forced on channels, because any process may select it. A host that defaults to CUBIC gains nothing from that, and one that uses DCTCP or BBR loses it for these connections.

## What is left

The first round stays at 8.6 to 9.4 GiB/s, short of 10. The two agents use about 24 of the 32 CPUs, mostly for AES-GCM, copies and TCP. More than 16 channels were not tried. The prototype spends 0.9 and 1.1 CPU-seconds per GiB, and the difference was not profiled on an idle machine.

`extra/fast-dirty.yaml` dirties memory about as fast as its four channels now send it. In one run on a nearly idle machine it took a median of 33 rounds, sent up to 5.4 times its memory and paused for up to 15.8 ms, against 2.6 times and 9.5 ms in the release. A round's channel count falls with its size, which probably stops the dirty set from shrinking. One channel per 256 KiB instead of 2 MiB sent 2.4 and 2.2 times against 2.5 and 4.0, but on a busy machine that hid the problem, so it is not shipped.

## A wrong guess

Touching 116 GiB before the runs was meant to warm all memory. The next migrations ran at 1.4 to 1.7 GiB/s, and `full-host.yaml` took 43 and 55 s with pauses of up to 112 ms. The vCPUs waited long for their host, and a control run's p99 was 27 ms, so those runs say little about the code. Warming only what a run needs, just before it, works.
