# After `store abandon`, the original directory returns and a read waits again

**Found** in an earlier round, and listed as a limit. The product is unchanged.

**Cause.** The node ran on a second directory, which became a voter. When the original returns, the second is a replaced voter, and damaged blocks wait for it.

**Tried.** The proposal was to record which incarnations ever held the replica. `ReplacedVoters` does that already: a directory that was only a learner is never awaited. The second directory has voted, so it may have the only intact copy of a write from that time. Skipping it is [empty-voter-loses-block](empty-voter-loses-block.md) with the directories exchanged.

A model then built that skip into the controller of `storetest`, with real replicas. A block was written while the second directory voted, and was then corrupt on both other voters. When the original returned, the read ended without the data. With the wait it returns the data once the second directory is back. `TestReadWaitsForTheInterimDirectoryOfANodeWhoseOriginalHasReturned` keeps that history.

Only the version of each damaged block could tell an old block from such a write, and the controller has only their number. A digest of them in each report and each former replica would save the second command while that set is unchanged. That was not built.

**Way on.** `disk list` names the node, and a second `store abandon` ends the wait.
