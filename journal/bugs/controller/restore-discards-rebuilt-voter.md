# After a restore, a rebuilt voter took itself for rolled back

**Found by** the simulation, with seed 19000054523, one of 100,000 at commit a7486a0. No check of the data had failed.

**How it showed.** A wiped node was rebuilt, returned with its directory from before the wipe, and was rebuilt again under that old incarnation. After a restore of the records and the wipe of a second voter, a cold start made the first node take a new incarnation. One voter remained, and the start waited.

**Cause.** Not traced. The start probably presented a position from before the first wipe.

**Open.** No fix was tried.

**Test.** A case of `TestSeedsOfKnownIssuesKeepThePromises` is expected to fail. A change of the schedule can hide it.
