# After `store abandon`, the original directory returns and a read waits again

**Found** in an earlier round, and listed as a limit. This is an analysis of the code, with no change.

**Cause.** The node ran on a second directory, which became a voter. When the original returns, the second is a replaced voter, and damaged blocks wait for it.

**Tried.** The proposal was to record which incarnations ever held the replica. `ReplacedVoters` does that already: a directory that was only a learner is never awaited. The second directory has voted, so it may have the only intact copy of a write from that time. Skipping it is [empty-voter-loses-block](empty-voter-loses-block.md) with the directories exchanged. Only the version of each damaged block could tell an old block from such a write, and the controller has only their number. That was not built.

**Way on.** `disk list` names the node, and a second `store abandon` ends the wait.
