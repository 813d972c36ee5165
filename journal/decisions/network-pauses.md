# Long pauses over a network

Runs on separate machines had eight pauses of 227 to 535 ms, and no run on one machine had any like them.
There were two causes. All machines here were virtual, with 2 cores each and software tunnels between them
(round trip 2 to 2.5 ms): 10 hosts, 5 store nodes and 3 controllers.

## A lost segment

The six of those pauses whose phases were kept spent 241 to 259 ms, and once 513 ms, between Commit and
Running. Commit and Running are one TCP segment each, with nothing behind them. No later acknowledgement
reveals their loss, and with one segment in flight even the tail loss probe waits for the minimum
retransmission timeout, 200 ms. A loss before Commit shows as a rollback at 80 ms instead.

A run of 621 handoffs with no added loss had no such pause, though each host retransmitted up to 0.03% of
its segments. So the original eight were not caught in the act. With 1% loss on every host the same
pattern appeared, 206 to 248 ms in the commit phase, in 29 of 1,377 pauses.

| Option | Verdict |
|---|---|
| Repeat Commit after 20 ms and not 500 | A repetition takes a new TLS connection, which in a storm adds load when it is scarcest. It does nothing for State and Loaded. Not built. |
| `TCP_RTO_MIN_US` | Needs Linux 6.15, and a spurious timeout shrinks the pre-copy's window. Not built. |
| `frameSync` every 10 ms while a pause is open (chosen) | The probe and its answer put a later segment behind the lost one in either direction, and the kernel retransmits at once. Older agents already answer it. |

Three alternating runs of 450 handoffs each, at 1% loss:

| | Pause p99 (ms) | Longest (ms) | Over 200 ms | Rollbacks |
|---|---|---|---|---|
| Without probes | 215, 224, 226 | 258, 247, 255 | 6, 10, 13 | 8, 5, 14 |
| With probes (`c7a5e21`) | 61, 81, 108 | 84, 99, 143 | 0, 0, 0 | 0, 1, 1 |

Since those runs, the interval grows with the host's number of pauses, up to 40 ms: a storm's pauses are long
for lack of CPU time, which probes also take.

## Another VM's first round

The run with no added loss still had a p99 of 101 ms and 12 rollbacks. Those pauses were slow in both round
trips alike, as behind a queue. While another VM of the same source was in its pre-copy, the pause's p90 was
56 to 65 ms; otherwise it was 9 to 14 ms. A pre-copy that only shared the destination made no difference. A
connection for each attempt separates the TCP buffers, but not the link's queue.

Three runs of 120 handoffs for each variant, with the guests of `scenarios/machines/faults.yaml`. The last
row ran afterwards, and the others in turn.

| Variant | Pause p50, p90, p99 of all three (ms) | Longest of each run (ms) | Rollbacks | Wave (s) |
|---|---|---|---|---|
| None | 12, 49, 95 | 139, 126, 90 | 3 | 32, 34, 28 |
| A first round waits for the host's pauses | 12, 56, 84 | 88, 127, 114 | 2 | 35, 30, 29 |
| That, and the pause waits up to 150 ms for a short round trip | 12, 34, 82 | 83, 65, 103 | 0 | 35, 28, 40 |
| That wait of first rounds, and `TCP_NOTSENT_LOWAT` of 256 KiB (chosen) | 10, 24, 55 | 74, 61, 57 | 0 | 36, 32, 32 |
| `TCP_NOTSENT_LOWAT` alone | 14, 48, 97 | 93, 130, 183 | 6 | 53, 44, 37 |

The wait alone was expected to suffice, and gained nothing: the kernel holds up to 4 MiB for each stream and
goes on sending that, for longer than a pause lasts.

The limit costs nothing measurable on loopback. Four moves of a 1 GiB guest that dirties 300 MiB/s, on one
8-core machine, took 8.4, 7.4 and 8.4 s before the change and 7.1, 7.1 and 8.5 s after it.

Later rounds, and the rounds of QEMU, which may pause in the middle of one, do not wait.

With both changes, the run with real faults had a p99 of 33 ms and a maximum of 50 ms, against 107 and 535 ms
before, on other machines of the same size.
