# Compression of guest memory

## Problem

With channels, a host copies faster than a 25 Gbit/s link, so the link bounds a real evacuation. I expected compression to cost too much CPU time at these rates, and to be worth only a journal entry. That guess was wrong.

## Codecs

Commit 5eab054 has the tool. It sends the 399 MiB of nonzero pages of a 512 MiB Linux guest under pgbench over 8 TLS streams, in blocks of 256 KiB, and compares every block. The link is loopback, shaped by `tc tbf`. Three alternating runs on 32 vCPUs at a load of 35, so the unshaped rates are noisy, and the CPU times less so.

| | None | S2 | Zstandard, fastest |
|---|---|---|---|
| Size | 1 | 0.25 | 0.17 |
| GiB/s at 1 Gbit/s | 0.12, 0.12, 0.12 | 0.46, 0.46, 0.46 | 0.59, 0.65, 0.61 |
| At 10 Gbit/s | 1.10, 1.12, 0.93 | 2.14, 2.71, 1.31 | 0.80, 0.84, 0.77 |
| At 25 Gbit/s | 2.50, 1.72, 2.42 | 3.49, 1.68, 2.96 | 0.75, 0.60, 1.50 |
| Unshaped | 4.81, 2.06, 3.24 | 3.41, 4.01, 2.81 | 1.03, 1.25, 1.05 |
| CPU-seconds per GiB, both ends, unshaped | 2.1, 2.3, 2.3 | 2.4, 2.6, 2.4 | 6.9, 6.8, 6.2 |
| The same for random data | 2.2, 2.1, 2.2 | 2.4, 2.2, 2.5 | 2.6, 2.4, 2.9 |

S2 nearly pays for itself here, because TLS and TCP then handle a quarter of the bytes. pgbench pads its rows with spaces, so a real database will compress less and more slowly. No prediction counts on the gain.

## Decision

Channels use S2, only for as long as they have waited for the link, and back off on incompressible data. That needs no setting and no estimate of the link's rate. Zstandard wins only near 1 Gbit/s, for three times the CPU time.

Only the first round is compressed, and sent bytes count what is on the link. Otherwise a compressible round would inflate the rate from which the pause's budget follows, and a guest with less compressible dirty pages would miss the pause deadline at every attempt.
