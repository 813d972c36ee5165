# The engine: detailed rules

The edge cases and constants behind `docs/internals/engine.md`, as of commit 1f105c2. The code is the authority.

## Failures

With the second sync, 4 KiB writes at depth 16 reach about 55% of the rate that one sync would give, and a lone write takes about twice as long.

## Data model

| Operation | Effect |
|---|---|
| `Write` | Stores an unsettled version of a range: data with a CRC32C per block, zeros, or lost blocks, which read as corrupt. Idempotent, in any order. |
| `WriteBatch`, `BeginReads` | `Write` and `BeginRead` for several requests to one segment, under one hold of the engine's mutex. |
| `WriteSettled` | Stores a settled version, unless a higher one is there. Replaces a copy of the same version. |
| `Settle` | Raises the watermark, over 2,048 blocks at a time. Of the versions at or below it, the highest stays. |
| `Void` | Drops the unsettled versions strictly between two versions. |
| `SetMetadata`, `SetNodeMetadata` | Replace an opaque blob of at most 1 MiB. |
| `DeleteSegment` | Drops blocks, watermark and metadata. `Maintain` frees the blocks, 8,192 at a time, as it does after a large discard. |
| `BeginRead`, `Finish` | Select versions atomically, then read and verify index pages and data without a lock. |
| `ListUnsettled`, `ListSettled`, `ListDigests`, `AdvanceScrub` | Serve recovery, anti-entropy and the scrub. A digest covers the settled versions of a *chunk* of 4 MiB, or 128 digests of the level below. |

## Disk format, version 5

A log of version 2 to 4 opens as it is, and needs no free space. Its first start loads the whole index, which takes up to a quarter more memory
than the earlier release did until the node has merged it. The metadata of version 2 has no parity until the checkpoint that the node then writes;
one flipped bit in it is found by search, which can take two minutes. An earlier release refuses a log of version 5.

## Space

| Used | What the node refuses from there on |
|---|---|
| 90% | A guest's writes to blocks without data |
| 92% | Copies from peers of blocks without data. The controller stops sending it replicas well before. |
| 93%, with each unsettled block counted three times | A guest's writes beyond the first four above a segment's watermark. That reserves the space of a recovery, whose rewrites share the pages of equal data |
| 95% | Writes that a later discard waits for, unless it frees as much as they add, and zero ranges that free nothing. Those of up to about 128 MiB may add one more percent per start of the node. |
| 96% | A host's recovery of blocks that the node lacks, beyond the first 256 of a segment |

## Compaction

Maintenance yields to commits: after each step it waits three times the step's duration, up to 20 ms, and a step moves at most
256 KiB. The wait shrinks as maintenance falls behind. Both limits end once three quarters of the spare files, or of the space
between the two thresholds, are used.

## The daemon

| Concern | Behavior |
|---|---|
| Group commit | One goroutine commits whatever arrived during the previous commit. There is no timer. |
| Processors | `GOMAXPROCS` follows the CPU time of the last 100 ms, from one up to its value at the start. A burst of requests raises it to four at once, and a stream of large ones to all. |
| Priority | In each received batch, fences and other control requests are handled before reads and writes. |
| Runs | Up to 64 consecutive reads and writes with the same segment, grant, epoch, watermark and position are admitted once and reach the engine together. A failed write affects no other. |
| Backpressure | Reads and writes wait per disk, within limits beyond which a connection is not read. |
| Reads | Linux asynchronous I/O keeps up to 128 transfers pending, which the goroutine of a request submits. It takes the completions that are ready, and one other goroutine waits for the rest. A read whose index page is not cached takes two transfers. A failed transfer is repeated page by page. |
| Repair | Pulls keep at most 64 reads pending. While sparse flows write, their replies get the share of each commit that bulk writes have. |
| Injected latency | Host requests wait in a heap before the epoch check, outside the limits above, up to 8 GiB. They are handled even if their connection has closed. Lowering the latency shortens their wait. |
| Controller | Hello, then a heartbeat every second and within 20 ms of a changed segment report. A new incarnation starts a new stream. |

## Tests and benchmarks

```sh
go test ./internal/store/engine -run Crash -seeds 1000     # random crashes against a reference model
go test ./internal/store/engine -fuzz FuzzRecords          # also FuzzHeaders
TMPDIR=/dev/shm go test ./internal/store/engine -run '^$' -bench . -benchtime 3s
TMPDIR=/dev/shm go test ./internal/store/server -run '^$' -bench . -benchtime 3s   # clients and three daemons over TLS
go test ./test/storage -run 'Sync|FullDisk'                    # real daemons; the cases that mount need root
go test ./test/storage                                     # damage, removals, restores and full nodes
go test ./test/storage -run Random -soak 2m -seed 1        # random damage and restarts under load
go test ./test/storage -store-flags=--index-cache-size=8KiB   # the same with index pages
go test -tags testhooks ./test/upgrade -run StoredData     # each release's archived data; -generate replaces the archives
go test ./test/storage -run ReleaseLogs -release           # full nodes of the previous release
go test -tags testhooks ./test/upgrade -run 60Percent      # their upgrade under overwrites
```

store-performance.md has the figures of the whole path, and of large logs.
