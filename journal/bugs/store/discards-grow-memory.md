# Discards of single blocks took 6 GiB of index per TiB

**Found by** a tester of the engine (a model).

**Symptom.** An empty disk of 8 GiB took about 140 MiB on each node.

**Cause.** Each discard stayed in memory as a zero run with its own version, and runs were never paged. Neighboring runs cannot be merged, and a discard of empty blocks cannot be dropped: its version must win against a write that another replica still has.

**Fix.** Runs count towards a chunk's merge, which from 16 runs on pages each of their blocks as an entry with location 0, and drops the runs that entries cover. A mask in the chunk's record names those entries, so that counts of data need no page.

**Not chosen.** A delta encoding in memory needs no new format, but discards in random order would still take about 3 KiB per chunk.

**Cost.** A flag and a mask in the chunk image of `store_log` 6. A read of such a block needs an index page, and the loss of those pages makes it unavailable until the repair, like data. The pages take at most 0.4% of the discarded range, where three checkpoints took 1.5%.

**Tests.** `pagedzeros_test.go` in `internal/store/engine`. The crash and damage models reach the new code through their small index caches.
