# A source that is rolled back to before a joint version

**Found by** reading the code. [store-learners.md](../../decisions/store-learners.md) lists it as a limit.

**Symptom.** The learner D copies from A and B, to replace C. Neither C nor the host has the joint version. A is rolled back to before that
version, and reaches only C and the host. A write completes on A and C. D is then promoted, and B and D return the old data.

**Cause.** A, C and the host are in exactly the state of a run in which no move began, A restarted, and B and the controllers are down.
The host's position is exact and does not cover the move, so [verification](short-rollback-loses-write.md) does not help.

**What was considered.** One of the two sides must wait, and each wait breaks another promise:

| Wait | Breaks |
|---|---|
| A restarted voter answers no host until the controller or both peers have answered | Running VMs are served after a restart with every controller and one member down. |
| A source serves no copy until C or the host has the joint version | One fault blocks nothing: a dead machine with both C and the host would never be replaced. |
| The copy proceeds, and only the promotion waits for C or the host, followed by a second copy | The same, with three copies meanwhile. It is the least costly, and was not built. |

**Fix.** The first wait, because the others keep a segment from regaining its third voter after a common fault. The controller's position of A lags too,
so its admission lists the segments with a newer configuration, and counts for those only once the node has installed it.

**Cost.** With every controller and one voter down, a restart of another voter makes the segment wait until either returns.

**Test.** `TestWriteSurvivesASourceThatForgetsItsMove`.
