# The log against Pebble

## Problem

A purpose-built log is several thousand lines that must never lose data. It has to beat a maintained LSM tree to be worth them.

## What was built

Commit `eba8718` has the Pebble 2.1.7 engine and the comparison, as the module `internal/store/pebbleengine`. The next commit removes it.

```sh
cd internal/store/pebbleengine && go run ./compare -engine log    # or pebble, pebble-separated, pebble-unversioned-separated
```

It implements write, settle, void, commit and read, with one key per version of a block, so data is written once and settling deletes
the losers. Zero ranges, digests and the scrub are left out, which favors Pebble. Its settings: no compression, 64 MiB memtables, a
512 MiB cache, four compactions at once, no L0 write stall, and cgo allowed. Value separation aims at the log's 1.6 times the live data.
The *unversioned* variants overwrite one key per block. They cannot serve recovery, and show what the best key layout could gain.

## Results

Eight writers over 2 GiB on ext4, 10 CPUs, Zipf 1.1: a closed loop at depth 8 × 128, then an open loop at 20,000 IOPS for the latencies,
each 6 or 8 s. Amplification is the kernel's count of written bytes. After a restart, 32,000 reads are verified. The log and
Pebble with separation alternated three times. Other jobs shared the machine, at a load average of 31 to 92.

| Engine | Fill, MiB/s | IOPS | CPU µs per write | Write amplification | Space | p99.9, ms | Memory, MiB | Restart to first writes |
|---|---|---|---|---|---|---|---|---|
| **Log** | 433, 463, 658 | 105k, 98k, 127k | 9.0, 8.7, 10.4 | 1.23, 1.18, 1.20 | 1.69 to 1.73 | 20, 52, 5.6 | 84 to 130 | 0.37, 0.38, 0.15 s |
| Pebble, separated | 239, 210, 245 | 73k, 72k, 108k | 64, 43, 51 | 1.72, 1.73, 1.64 | 1.58 to 1.76 | 20, 24, 8.1 | 203 to 211 | 0.43, 0.57, 0.37 s |
| Pebble | 234 | 51k | 143 | 4.21 | 1.99 | 45 | 707 | 3.2 s |
| Pebble, unversioned, separated | 153 | 76k | 36 | 1.61 | 1.67 | 30 | 172 | 0.80 s |
| Pebble, unversioned | 189 | 52k | 72 | 3.72 | 1.91 | 68 | 174 | 13 s |

In the log's first run each writer called Commit itself. The other two use one committing goroutine, as the daemon does. Pebble's memory
omits the page cache, which it uses and the log does not.

## Wrong guesses

- Pebble was expected to lose on tail latency. With value separation the two cannot be told apart at this noise, and the log had the
  worst single run. Runs this short may flatter Pebble, whose compaction debt is not paid off at the end.
- Versioned keys were expected to cost Pebble much of its throughput. They cost CPU time only.

## Choice

The log ships: 1.2 to 1.4 times the IOPS, 1.8 to 2.7 times the fill rate, about a fifth of the CPU time and 30% fewer written bytes. The store's
target of 20,000 writes per core, with three replicas, leaves 17 µs per replica for everything, and Pebble alone takes 43 or more. The log
also runs inside the deterministic simulation.

The price is memory and restart time at scale. The log holds 8.1 to 9.5 MiB per stored GiB and loads all of it at a restart. Pebble's
index is on disk, so by design its memory is bounded by its cache and its restart by its write-ahead log. It should be the smaller one from
about 60 GiB per node. That was not measured.
