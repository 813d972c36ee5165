# A recovery after a restore reused a generation

**Found by** a tester (a model) of the operator's tools, from the code. In a test, two recoveries on either side of a restore signed different configurations with one version. Had the first one's version been higher, its return would have discarded the second.

**Cause.** A recovery took the generation after the highest that a connected node knew.

**Fix.** A disk that was ever restored or adopted skips 16 generations, so it can be recovered 255 times.

**Test.** `TestRecoveryAfterARestoreOutranksOneThatTheRecordsLack`.

## Two restores of one backup (`second-restore-reuses-generation`, K21)

Both recoveries skipped to the same generation if the operator had given up every node of the first. When those returned, the first could replace the second, or a node could join the second with the first one's blocks and fence.

**Fix.** A recovery under restored records puts its time into every later token, and that outranks the version. A configuration with an earlier time and no lower generation is *abandoned*:

- The leader never adopts or surveys it. It keeps such a replica until the segment has three voters, or needs the node as a learner.
- Only a controller's token replaces it, and the node then discards its blocks, fence and grants. Hosts and peers take no token across the two.
- It gives no block to the repair of the later one, whose versions may be the same. The first build missed that, and a test then repaired a block with the other recovery's data.
- After a third restore the leader adopts the later recovery also if its version is lower. A survey then waits for the connected former replicas.

**Cost.** `grant` 4, only for such segments, and the feature `recovery-times`. The order of two restores rests on the controllers' clocks. If those are wrong the earlier one wins, which is open as `recoveries-are-ordered-by-clock`. No replica then mixes the two, but a guest of the later one keeps running on the data of the earlier one, as a build with reversed times showed. `TestSecondRecoveryOnAControllerWhoseClockIsBehindOutlastsTheFirst` is expected to fail.

| Rejected | Why |
|---|---|
| Order equal generations by a random id | The discarded recovery wins half of the time. |
| Order them by the leader's term | A leader whose clock is behind adopts the term that the nodes enforce, so both recoveries can have the same one. |
| Take the step from the clock | A version has 12 bits for the generation. |
| Ignore a higher version in a generation that these records have started | Built. The next confirmation must clear that bit, and the first recovery then won. |
| Take the recovery's grant number from the clock | The fence orders the two, but a dropped replica has none, and answers hosts with its higher version. |
| Discard an abandoned replica at its first report | It may be the only data that is left. |

**Tests.** `TestSecondOfTwoRecoveriesFromOneBackupOutlastsTheFirst` (12 histories), `TestAbandonedRecoveryRepairsNoBlockOfTheLaterOne` and `TestNodeOfAnAbandonedRecoveryJoinsTheLaterOneEmpty`.
