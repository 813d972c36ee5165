# An interrupted return of a data directory ended the wait for it

**Found by** a tester (a model) of the fixes to the store. The directory with a block's only intact copy returned, and was replaced again before its rebuild ended. A cold start then lost the block, in 5 of 16 trials.

**Cause.** A [replaced voter](empty-voter-loses-block.md) was not awaited while it was the learner, even if it was absent. The segment then counted as complete, which cleared the record of it.

**Fix.** Only a replaced voter that votes again is not awaited.

**Test.** `TestReplacedVoterThatIsAnAbsentLearnerIsStillAwaited`.
