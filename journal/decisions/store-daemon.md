# Queues of the store daemon

## Problem

One node serves hundreds of hosts. A frozen one must not hold up the others, a fence must not wait behind replayed data, and
injected latency must hold half a million requests without lowering anyone's queue depth.

## Choice

- **No request queue.** A connection's reader handles its own requests, and stops reading when its own replies or the engine's
  open commit are over their limits. The socket is the queue, and the host decides what goes into it first.
- **Injected latency is two heaps and one timer.** Due control requests leave before due data. The goroutine that releases them is
  shared, so it waits only for the engine and never for one connection.
- **Reads are split** into choosing versions, under the fence's lock, and I/O on pinned files, with no lock.

## What went wrong

The test of a frozen host took 24 s. After a connection closed, the node still read gigabytes from the disk for replies that it
would discard. Dropping those requests would be wrong, because a read carries a fence. They now run without their payload.

## Where a write's CPU time goes

`BenchmarkStorePath/write-4KiB` on tmpfs: clients and three daemons in one process, over TLS. The machine had a load average of
45 on 32 vCPUs, so the shares mean more than the times. Per write and node, before the change to compaction's reads:

| Part | µs |
|---|---|
| Socket read and TLS | 4.9 |
| Decoding, with one copy | 1.3 |
| Checksum | 1.3 |
| Index, settling, and the copy into the commit | 3.5 |
| Commit | 2.1 |
| Compaction, checkpoints and new files | 4.2 |

Nearly all of it is passes over the 4 KiB. Not tried yet: `pwritev` straight from the decoder's buffers, which saves one copy, and
prefetching index entries before settling, where two cache misses cost about 1.2 µs.
