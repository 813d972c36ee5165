# A move waits for a connected node that was rolled back

**Found by** a tester (a model) of the core. One voter had missed a write, and one had it corrupt. The third had it intact, but returned rolled back while its replica was moving. The move and the block's reads waited. `store abandon` of that node repaired the block, and no data was lost.

**Cause.** The learner waits for the third voter, whose new incarnation serves no copy. It is searched as a former replica only after the promotion.

**Fix.** The learner asks each voter that it waits for, as it would a former replica, for exactly the versions that its sources have corrupt. An exact version is the same in any directory. It stores an unsettled one only if no seal has arrived since a source listed it.
If the directory lacks a version, the wait goes on, since the node's latest directory may have it. The message names `store abandon` then.

**Rejected.** An automatic abandonment could store as lost a version that was on no quorum, which hides the intact data beneath it.

**Cost.** One search every 5 s or more while a learner waits. Nodes of 0.4.0 answer it.

**Tests.** `TestLearnerDoesNotWaitForAConnectedVoterThatWasRolledBack`, and `TestLearnerThatWaitsForAConnectedNodeNamesItsDataDirectory` for the message.
