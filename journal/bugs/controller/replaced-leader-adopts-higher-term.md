# A leader that a restore had replaced booted a deleted VM on a reused disk

**Found by** a tester (a model) of the restore. A controller was cut off, its backup was restored on a spare, and the nodes later returned to the first one.

**Cause.** The first fix for a stray controller adopted any higher term. The leader kept what it had learned from the replicas in its old term, so it asked them nothing before an automatic restart.

**Fix.** The term ends instead, and the next one asks the replicas again. A term that is ahead of the clock is still adopted, as in 1396873.

**Test.** `TestLeaderAdoptsOnlyATermThatIsAheadOfItsClock`, which is again as in the release, and `TestHigherTermOfANodeEndsTheTerm`.
