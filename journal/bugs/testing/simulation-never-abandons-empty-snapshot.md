# The simulation reported a correct wait as a violation

**Found by** the simulation, with seed 19000085678, one of 100,000 at commit a7486a0. A cold start waited for a lost directory, and advised `store abandon`.

**Cause.** A rollback left the node with an empty directory. The snapshot had the incarnation of the node's latest Hello, so the simulation did not note a lost directory, and its operator never ran that command. The seed passes if every rollback counts as such a loss.

**Open.** That change would also excuse wrong waits after ordinary rollbacks, so it was not kept.

**Test.** A case of `TestSeedsOfKnownIssuesKeepThePromises` is expected to fail.
