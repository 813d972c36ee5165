# What the stand-in keeps, and where

These choices were made by reasoning. The rejected options were not built.

## Verifying memory without dirtying more of it

A lost dirty page must always be detected, so the guest must know which version
each page should have.

| Option | Why not |
|---|---|
| A checksum inside each page | A stale page is consistent with itself |
| A table of versions | 4 MiB for 4 GiB, so each random write dirties a second page until the table's 1,024 pages are all dirty. That nearly doubles the last round |
| One running hash of all versions | Detects only at the end, and names no page |

The writes instead follow a keyed permutation of the pages, with a new key in each
pass. A page's version is the pass number, plus one if the pass has reached it, so
one counter describes all memory. This samples without replacement: it dirties at
least as many distinct pages as independent draws, so pre-copy is never easier.
Verifying and overwriting a cached page takes 0.8 µs. In a 4 GiB guest on a loaded
machine it took about 4 µs, presumably in cache and TLB misses.

## Steps

`guest_progress_ratio` needs a steady step rate, and thousands of idle guests need
no wake-ups. A real loop of steps fails the second. Elapsed time alone would
report full progress for a guest that gets no CPU. So steps are counted lazily,
but never past a page write that has not been done, and steps more than 10 ms late
are dropped. Measured: 10,000 steps a second at 0% CPU when idle, and the same
rate at 500 MiB/s.

## Time across machines

Arrivals are scheduled in guest time, which must advance by the length of the
pause. Wall clocks would turn skew into latency or hide the pause. Comparing boot
ids would be exact on one machine, but leaves a second path that runs only across
machines. Instead every chunk carries the source's monotonic time, and the
smallest arrival-minus-send difference is the offset. Its error is one transit,
and the last chunk bounds it, so guest time cannot go backwards. The pause figure
itself does not use it.

## Finding the process

A pid file is missing if the agent dies between fork and write, and needs a start
time against reuse. A POSIX lock has neither problem, because the kernel names
the holder. The remaining window, a child that has not locked yet, is closed by
order: the guest locks and then checks for revocation, and `Destroy` revokes and
then looks for a holder.

## A test that starved itself

`TestMigrationInEveryPhase` first migrated in a tight loop until the guest had
finished, and timed out under the race detector on a loaded machine. Each
migration replays the pending 4 MiB, and the test storage has no fence, so it also
executes the abandoned copies. The likely cause is that this backlog grew faster
than it drained. The test now requires 16 completions between migrations, which
a real hang would still fail.
