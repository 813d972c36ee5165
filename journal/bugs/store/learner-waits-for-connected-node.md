# A move waits for a connected node that was rolled back

**Found by** a tester (a model) of the core. One voter had missed a write, and one had it corrupt. The third had it intact, but returned rolled back while its replica was moving. The move and the block's reads waited. `store abandon` of that node repaired the block, and no data was lost.

**Cause.** The learner waits for the third voter, whose new incarnation serves no copy. It is searched as a former replica only after the promotion.

**Open.** No fix was tried. An automatic abandonment could store as lost a version that was on no quorum, which hides the intact data beneath it. The learner would have to search that node first.

The message told the operator to start the running node. It now names the data directory as the cause, and says what `store abandon` gives up, which `TestLearnerThatWaitsForAConnectedNodeNamesItsDataDirectory` checks.

**Test.** `TestLearnerDoesNotWaitForAConnectedVoterThatWasRolledBack` is expected to fail.
