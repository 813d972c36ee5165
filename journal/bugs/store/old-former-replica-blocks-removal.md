# The wait for a former replica of release 1396873 named no remedy that worked

**Found by** a tester (a model) of the store, in the fix of `learner-gives-up-block`.

**Symptom.** With a block corrupt on every replica, `store remove` of a running node of 1396873 did not end, and the block's read waited.
`disk list` said to start that node, and `store abandon` refused because it was connected.

**Cause.** That release cannot answer a search for single versions, and stops serving its peers once it is no member.

**Fix.** The wait stays, because that release also reports a passing read error as corruption, so its node may have the only intact copy.
`disk list`, `store list` and the stalled read now say to upgrade the node, or to stop it and run `store abandon`. Either ends the wait.

**Cost.** While releases are mixed, that removal and that read need one of those steps.

**Test.** `TestWaitForAFormerReplicaOfAnEarlierReleaseNamesTheUpgrade`. The tester's script expects the removal to end by itself, and still fails.
