# Slots for a destination's loads

## Problem

`scenarios/many-to-few.yaml` empties eight hosts onto two. With the [read budget](read-budget.md), three runs on 32 vCPUs still had 13,556 to 36,183 requests over 200 ms, against 26,101 to 56,477 on 49cfade5.

A Go execution trace of the destination, in a quarter of the scenario on 8 vCPUs, had 59 s of waits for its 3 Go processors in 2.5 s: 24 runnable goroutines on average.
Channels had 28% of that, streams 22%, and the store's connections 10%, which is all of their time. Each yields after 256 KiB and then waits behind every load, so their throughput fell below the residents' rate.

## Choice

A host decrypts and loads at most as many chunks at once as half of its CPUs and three quarters of its Go processors, and at least one.

| Rule | Reason |
|---|---|
| A load gives up its slot whenever its socket is empty (`TryRead`). | The first design held it for a chunk, with a timeout of 20 ms. On a host with one slot, each chunk of a slow source would then stop all others. It was not built. |
| A slot is lost after 100 ms. | A write into a frozen QEMU never returns. |
| Nothing waits from the pause notice on, nor does the first MiB on a stream after an acknowledgement. | QEMU stops by itself, and its last pages can precede the notice. |
| Streams go first, and then the channels of the oldest attempt. | The notice may be behind a stream's chunks. The oldest attempt converges at full speed. |
| A chunk goes first after 250 ms. | A source gives up after 15 s without progress. The first version counted from the last wait, so that a chunk could wait 250 ms for each of its parts. |
| No limit in the controller | It knows neither CPUs nor links, and a synchronized drain needs all attempts open. |

## Results

Three alternating runs on 32 vCPUs, with real processes and stand-in guests. Each host has 6 Go processors.

| | 49cfade5 | 4 slots, shipped | 5 slots |
|---|---|---|---|
| Requests over 200 ms | 38,024; 28,150; 29,789 | 0, 0, 0 | 0, 0, 0 |
| Request p99, ms | 1,435; 1,280; 1,269 | 20, 22, 19 | 33, 37, 32 |
| Longest request, ms | 2,340; 2,393; 2,238 | 56, 54, 45 | 77, 87, 80 |
| I/O stall p99, ms | 100, 93, 78 | 33, 29, 25 | 50, 57, 52 |
| Seconds | 8.6, 8.0, 8.2 | 8.7, 8.3, 8.3 | 8.1, 7.6, 7.6 |

With 3 Go processors and one destination, on 8 busy vCPUs, the drain took 5.5 and 8.1 s instead of 3.2 to 3.9. The machine's load rose between those runs, so the cost of 2 slots is not established.

## Other shapes

Commit 802a4790, which also has [the shared window](fan-in.md), on 32 vCPUs. The variants are in `scenarios/extra`, and have one run per commit.

| Scenario | Over 200 ms: 49cfade5; new | Longest request, ms | Seconds |
|---|---|---|---|
| `many-to-few`, three runs; the first was disturbed | 0, 0, 0 | 60, 47, 52 | 9.5, 8.1, 8.6 |
| `sixteen-to-one` | 9,059; 0 | 1,488; 23 | 6.7; 7.9 |
| `twelve-to-four` | 718; 0 | 499; 102 | 5.7; 6.3 |

## Open: the clients of Linux guests

Before `four-to-one-linux` ran on an idle machine, a smaller copy with two TCG guests ran on 8 vCPUs of a machine with a load of 60 to 145.
No disk request took 200 ms, but **the guests' clients still timed out**, and more often than before:

| | Runs with a timeout | Longest client request, ms | Longest `stop` phase in the last four runs, ms |
|---|---|---|---|
| c6eaa330 | 1 of 5 | 199, 411, 162, 136, 138 | 46, 30, 7, 40 |
| With the slots | 6 of 7 | 203, 177, 252, 245, 222, 293, 253 | 111, 6, 63, 149 |

The long pauses are all in the source's `stop`, while `transfer` and `load` stay at or under 10 ms. That phase has TCG's comparison of the pages of later rounds, and by the code waits for no slot.
A younger attempt's rounds are slower now, which may leave more pages to compare. That is a guess, and it does not explain the run with a `stop` of 6 ms.

One commit with and without the bound, alternating, had timeouts in 5 of 6 runs against 2 of 6, so **the slots contribute**. A channel now ranks as a stream for 4 MiB after each
acknowledgement, which covers QEMU's last batches. Six later runs, not alternating, then had one timeout, with longest requests of 117 to 218 ms.
Five of them still had a pause of 82 to 101 ms, which is over the default `--max-pause`.

The guess was wrong: the pages were [those of the first round](../bugs/qemu/tcg-first-round-compared.md), which a slower destination exposed more often.
The whole scenario then ran on 32 idle vCPUs, with the packages of [real guests](../../docs/development/real-guests.md) installed. Each run migrates four TCG guests. † marks a run whose vCPUs waited for over 15 s, with the other scenarios of its turn.

| | 49cfade5 | f4b481d4, alternating with it | With that fix and [saved turns](handoff-cpu-time.md#a-host-saves-four-turns), on two other VMs |
|---|---|---|---|
| Migrations with a client timeout | 1†, 1, 1 | 0†, 1, 0 | 2†, 1†, 1; 0†, 0, 0 |
| Longest client request, ms | 302, 249, 224 | 198, 230, 133 | 223, 224, 249; 199, 153, 176 |
| Longest pause, ms | 131, 50, 51 | 52, 82, 53 | 57, 31, 47; 25, 26, 22 |
| Longest disk request, ms | 162, 203, 79 | 44, 32, 32 | 54, 30, 33; 31, 33, 34 |
| `duration_s` | 7.4, 7.4, 6.7 | 7.4, 7.0, 6.6 | 8.2, 6.7, 6.7; 6.7, 6.7, 6.3 |

The last three runs also have the commits up to 284f7251. So the slots are no regression on idle CPUs, but **4 of 24 migrations still had a client timeout**, and the fix has not measurably lowered that share.

In the undisturbed run with 249 ms, the longest pause was 47 ms, of which 26 passed inside QEMU before its `STOP` event, and the longest gap in a heartbeat was 123 ms. Most of a client's wait therefore follows the resume.
The likely cause is TCG translating the guest's code again while the wave uses all CPUs. That was not traced, and KVM guests were not measured. No test shows it, since it takes a latency on an idle machine.
