# Both fleet benchmarks had stopped working

**Found by** a reading of the code (by a model).

**Cause.** `make bench-fleet` seeded unsigned segment configurations, which the leader's survey before a migration ignores. `BenchmarkTakeover` gave all store nodes one incarnation, so the leader refused them as copies. No test ran either.

**Fix.** The configurations are signed, and the incarnations differ.

**Not reproduced.** A wave of `-hosts 400` seemed to stall after 1 host and 26 migrations. A later run showed those counts for 40 s, while a stage waited for its host's reboot and health period, and then continued.

**Test.** `TestWaveEndsOnTheSeededRecords`.
