# Overlap order and sub-block writes

A write must complete after earlier overlapping writes, and a read after the writes that were pending at its reply. A
Zipf workload puts hundreds of pending writes on one block, and a discard covers up to 262,144 blocks.

## The index

`BenchmarkRequestPath`, 1,024 pending 4 KiB requests, ns per request, three alternating runs on a 32-core VM with a load
average above 100. Only large ratios mean anything.

| Index | Uniform writes | Writes to one block | Reads, no write pending |
|---|---|---|---|
| List of pending writes, scanned per request | 2036, 2349, 1431 | 10717, 12111, 8190 | 653, 516, 309 |
| Treap of extents, each with its latest write | 716, 1131, 1770 | 518, 1035, 854 | 417, 357, 464 |

A hash map from block to latest write was not built, because a discard would cost 262,144 insertions and need a second
structure. The treap keeps only the latest write of each extent. That is enough, since that write waits for the earlier
ones, and it makes a hot block a chain with one edge per write.

Completions go out in rounds: a waiter is published only after its predecessor's `used.idx`. One batch for everything
would be wrong across queues, because a crash between two queues' stores could complete the later write and replay the
earlier one over it. `TestCrashAtEveryStepOfTakeAndComplete` checks this.

## The buffer bound can deadlock

The natural design keeps a read's buffer until the read completes. With a bound on dispatched bytes, reads that wait for
a write can then hold all the bytes that the write needs. Waiting only for dispatched writes avoids that, but is wrong in
a replay, where a write that is not yet dispatched may already have landed in the previous epoch. So a read's data is
copied to the guest when it arrives and its buffer is freed; only `used.idx` waits. All replayed writes enter the index
before anything is dispatched.

## Sub-block writes

The store versions whole blocks, so a 512-byte write is a read-modify-write. It reads after its predecessors have
completed. Later overlapping writes must get higher versions, so they wait too, but only for its submission. Waiting for
its completion would be simpler, but on a hot block every new write would then be deferred behind a deferred one, and a
single small write would serialize the block for as long as it stayed busy.

A replay repeats the read. It may see the previous attempt or a later pending write; both are harmless, because the same
sectors are merged again and the later write is replayed afterwards. Consequently the session must serve reads and writes
before `EndReplay`.

Consecutive sub-block writes to one block cost two round trips each. Passing the merged block from one to the next would
remove that. It was not built: 4 KiB is the fast path.
