# A disk did not recover on full nodes after a loss of power

**Found by** `TestFullNodesRecoverMoveAndDropReplicas`, once it ran again without the positions that a host's loss of power destroys. All three nodes answered the recovery's one write with "no space", at 93% of their capacity, for good. Release 1396873 does the same at 2 of 24 nearby capacities.

**Cause.** Compaction leaves the dead pages of nearly full files, so free files can run out below the limit of a recovery. The catch-up after the restart had taken the last of them. A recovery had the same reserve as every other write, and only a recovered disk can discard.

**Fix.** A recovery's write may use three quarters of the file that is reserved for discards. A larger recovery still waits for space, and names the full nodes.

**Test.** That test's case "without positions". `TestTornCommitOnEveryNodeNeedsNoOperator` and `TestDeviceResetsWithANodeDownNeverStopTheDisk` also run without positions again, and require the wait for the third node.
