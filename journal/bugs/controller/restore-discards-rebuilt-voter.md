# After a restore, a rebuilt voter took itself for rolled back

**Found by** the simulation, with seed 19000054523, one of 100,000 at commit a7486a0. No check of the data had failed.

**How it showed.** A wiped node was rebuilt, returned with its directory from before the wipe, and was rebuilt again under that old incarnation. After a restore of the records and the wipe of a second voter, a cold start made the first node take a new incarnation. One voter remained, and the start waited.

**Cause.** The returning directory was itself rolled back, by four positions that only a host had seen. The node was admitted under its old incarnation, and copied the segment anew. The restored records then gave a cold start that host's old position. It proves the rollback, which is true, and a new incarnation ends every membership of the node, also the one that the copy had repaired.

**Fix.** A directory that returns after all of its replicas were replaced gets a new incarnation at once, before anything is copied to it. It has no vote to lose then, and no old position can name the new one. It keeps its incarnation if a configuration names it, if damaged blocks wait for it, if it reports a segment or a version that the records lack, or while restored records await the node.

**Cost.** One more reconnection. The node logs that its disk was rolled back.

**Still open** if the directory keeps its incarnation, mainly because it returns while another segment still has it as a voter. Its rollback then concerns that vote, so the late position must end the incarnation. With the second voter that makes two faults in one segment. The advised `disk recover` has two of the three voters as seeds, and the test shows that it loses no write. Two fixes for that were rejected:

| Fix | Why not |
|---|---|
| A replica that was copied since ignores positions of earlier boots | That position may be the only evidence for the node's other replicas, and for its fences and promises. A rollback that is detected today would pass. |
| A returning incarnation always takes a new one | That is the mutation `retire-former-incarnations`, with which a missing mount on two nodes ends the quorum. |

A safe fix lets a replica keep its vote across a change of the node's incarnation, which the configurations cannot express.

**Tests.** `TestReturnedDirectoryKeepsItsIncarnationOnlyWhileASegmentNeedsIt` and `TestReturnedDirectoryKeepsAVoteThatRestoredRecordsLack` have the controller's rule. `TestOldPositionKeepsAVoterThatWasRebuiltUnderANewIncarnation` scripts the history with it, and `TestOldPositionKeepsAVoterThatWasRebuiltUnderItsOldIncarnation` is expected to fail.

**Simulation.** 161,496 handoffs from seed 93000000 had one failure. The fix changes the course of seed 93000735, which passed before. Its segment is healthy again, and then stalls as in `forgotten-start-supersedes-running-owner`: a voter is wiped, a second restarts after a false `host confirm-down`, and a restore lets that host keep its VM. A build that lowers every superseded grant has the same trace until the restored records admit that voter, and then passes.
