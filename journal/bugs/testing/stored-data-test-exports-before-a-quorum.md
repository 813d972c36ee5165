# The test of stored data exported before its replicas had caught up

**Found by** the whole CI.. `disk export` was refused for lack of a quorum, 160 ms after the first leader's start.

**Cause.** The three store nodes start at new addresses, and vote only after they have reached each other. The test did not wait for that. By reading, release 0.4.0 refuses the export in that moment too.

**Fix.** The test waits until no segment is degraded, and compares the same hashes.

**Cost.** None. The refusal still comes at once, where a short wait would serve users better.

**Test.** `TestStoredDataOfEachReleaseOpensWhole`.
