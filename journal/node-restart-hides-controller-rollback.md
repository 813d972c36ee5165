# A restart of every node hides a controller's rollback

**Found by** a model that fixed [the vote of a rolled-back controller](rolled-back-controller-votes.md). One controller is rolled back, one lags, the intact one is down, and every node has restarted. The first two elect a leader without a confirmed disk's record.

**Cause.** The nodes keep the log's position only in memory.

**Open.** No fix was built. The store nodes would have to save the position, which changes with every renewal of the term. With the nodes left running, the same faults make the two controllers wait.

**Test.** `TestRolledBackControllerIsDetectedAfterARestartOfEveryNode` is expected to fail.
