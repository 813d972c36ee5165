# A restart of every node hid a controller's rollback

**Found by** a model that fixed [the vote of a rolled-back controller](rolled-back-controller-votes.md). One controller was rolled back, one lagged, the intact one was down, and every node had restarted. The first two elected a leader without a confirmed disk's record.

**Cause.** The nodes kept the log's position only in memory.

**Fix.** A store node saves it in the file `controller-position`, within a second of learning that the records or the term have changed. A renewal of the term causes no write.

**Test.** `TestRolledBackControllerIsDetectedAfterARestartOfEveryNode`.
