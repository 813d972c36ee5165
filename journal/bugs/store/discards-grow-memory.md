# Discards of single blocks take 6 GiB of index per TiB

**Found by** a tester of the engine (a model).

**Symptom.** An empty disk of 8 GiB took about 140 MiB on each node.

**Cause.** Each discard stays in memory as a zero run with its own version, and runs are never paged.

**Open.** Nothing was built. Neighboring runs cannot be merged, and a discard of empty blocks cannot be dropped: its version must win against a write that another replica still has. Runs must go into the index pages, which changes every path that reads one.

**Test.** `TestDiscardsOfSingleBlocksStayWithinTheMemoryOfTheirChunk` in `internal/store/engine` is expected to fail.
