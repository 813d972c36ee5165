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

**Cost.** `grant` 4, only for such segments, and the feature `recovery-times`.

| Rejected | Why |
|---|---|
| Order equal generations by a random id | The discarded recovery wins half of the time. |
| Order them by the leader's term | A leader whose clock is behind adopts the term that the nodes enforce, so both recoveries can have the same one. |
| Take the step from the clock | A version has 12 bits for the generation. |
| Ignore a higher version in a generation that these records have started | Built. The next confirmation must clear that bit, and the first recovery then won. |
| Take the recovery's grant number from the clock | The fence orders the two, but a dropped replica has none, and answers hosts with its higher version. |
| Discard an abandoned replica at its first report | It may be the only data that is left. |

**Tests.** `TestSecondOfTwoRecoveriesFromOneBackupOutlastsTheFirst` (12 histories), `TestAbandonedRecoveryRepairsNoBlockOfTheLaterOne` and `TestNodeOfAnAbandonedRecoveryJoinsTheLaterOneEmpty`.

## A wrong clock (`recoveries-are-ordered-by-clock`)

If the leader's clock at the second recovery was behind the time of the first, the first replaced the second when its nodes returned, also under a running guest.

**Fix.** The records do not need a clock for a recovery that they have started themselves: until the next restore or confirmation they have every successor of it. `Disk.recovered_segment_mask` marks those segments, and any later time is then abandoned too. The leader names such a time beside its token, and the node discards that replica under the rules above. Hosts and replicas with a time take another only from a controller, since a learner could otherwise hand them the abandoned token first.

**Cost.** One field in the record and one in `InstallSegments`, both within `recovery-times`. An old owner that a second such recovery has fenced learns that from the controller, and no longer from a replica. A damaged block's search does not accept the answer of a replica with a later time, so it waits for `store abandon`.

**What remains open.** The records are restored or confirmed a third time, after the second recovery and before the first one's nodes return. The clock then decides again. No rule can choose correctly there, since these two histories end with the same records and the same nodes:

| History | X is | Y, with the later time, is |
|---|---|---|
| Y, a restore, X on a clock that is behind, a backup and its restore | the one to keep | abandoned |
| X, a backup, a restore of an older one, Y, a restore of the backup | abandoned | the one to keep, with correct clocks |

Only an operator could choose, with a command that does not exist.

| Tried | Result |
|---|---|
| Keep the mask across a restore | Built. It passes the first history, and discards Y in the second (`TestSecondRecoveryReplacesTheFirstUnderABackupOfTheFirst`), which needs no wrong clock. |
| A flag with which a token replaces every later time | Built, and replaced by the list of times: a delayed command could discard a real successor that the node had from a peer. |

**Tests.** `TestSecondRecoveryOnAControllerWhoseClockIsBehindOutlastsTheFirst` (12 histories) and `TestNodeOfAnAbandonedRecoveryJoinsTheLaterOneEmpty`. `TestSecondRecoveryOnAControllerWhoseClockIsBehindOutlastsAThirdRestore` is expected to fail.
On real processes, with a controller whose times run backward, the second recovery kept its running guest in 2 of 2 runs.
