# `disk recover` spent one tick on each trimmed chunk of a survivor's retired blocks

**Found by** a model tester of the fix of [recover-deletes-retired-blocks](recover-deletes-retired-blocks.md), on real processes.

**Symptom.** A disk of 256 GiB had been trimmed once, as `mkfs` does, and held 60 MiB. Its recovery had not ended after 60 s, and needed at least 5 minutes for 16,384 ticks per segment. Without the trim it took 2 s.

**Cause.** A tick ended at every chunk that listed an extent, and read all of its 4 MiB, although zero ranges are never moved back.

**Fix.** A tick reads only the span of each chunk's data, and ends after 1,024 such blocks or 256 chunks. The same recovery takes 3.7 s. No format changes.

**Test.** `TestSeedSkipsTheTrimmedChunksOfItsRetiredBlocks` in `internal/store/storetest`.
