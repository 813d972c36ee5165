# Where compaction puts live pages

## Problem

The first engine appended moved pages to the open commit, like any write. A test expected a write amplification under 2 and
measured 2.04 on Zipf overwrites: skewed traffic was worse than uniform traffic. Every file mixed pages that die at once with
pages that never do, so the same cold pages were moved again and again.

## Options

`BenchmarkOverwrite`, 1.2 million 4 KiB writes over 512 MiB on tmpfs, one goroutine, compaction included. Write amplification is
deterministic. The times are single runs on a shared machine.

| Moved pages go to | Victim | Uniform | Zipf 1.1 |
|---|---|---|---|
| the open commit (commit 0dcc917) | emptiest | 1.76, 6.0 µs | 2.25, 8.0 µs |
| the open commit | age × dead / live | 1.77, 5.3 µs | 2.33, 7.5 µs |
| **their own files** | **emptiest** | **1.68, 4.8 µs** | **1.46, 3.9 µs** |
| their own files | age × dead / live | 1.68, 4.6 µs | 1.44, 3.9 µs |

The wrong guess was that weighing victims by age would fix it. That made it worse, and with separate files it gains 1%, so it was
not kept.

Separate files also removed code. They have no headers, so moved pages need no checksum pass, and a corrupt page needs no special
record: it fails its checksum in the new location too. The copy and its sync no longer sit in the commit that writers wait for.
The price is one `fdatasync` per 1 MiB step. A restart has to resume the half-written file, or a crash loop on a full disk would
use up one reserved file each time.

## Reading the victim

One read per step, dead pages included, suits a disk. On tmpfs it was the engine's largest cost in a profile of three daemons
under one million writes: 6.4 s. Reading only the runs of live pages there took 4.3 s. With one goroutine the difference is within
the noise (5.1 to 5.4 µs before, 4.7 to 5.2 µs after, three alternating runs).
