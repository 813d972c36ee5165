# After a restore, a rebuilt voter took itself for rolled back

**Found by** the simulation, with seed 19000054523, one of 100,000 at commit a7486a0. No check of the data had failed.

**How it showed.** A wiped node was rebuilt, returned with its directory from before the wipe, and was rebuilt again under that old incarnation. After a restore of the records and the wipe of a second voter, a cold start made the first node take a new incarnation. One voter remained, and the start waited.

**Cause.** The returning directory was itself rolled back, by four positions that only a host had seen. The node was admitted under its old incarnation, and copied the segment anew. The restored records then gave a cold start that host's old position. It proves the rollback, which is true, and a new incarnation ends every membership of the node, also the one that the copy had repaired.

**Open.** Two fixes were rejected:

| Fix | Why not |
|---|---|
| A replica that was copied since ignores positions of earlier boots | That position may be the only evidence for the node's other replicas, and for its fences and promises. A rollback that is detected today would pass. |
| A returning incarnation always takes a new one | That is the mutation `retire-former-incarnations`, with which a missing mount on two nodes ends the quorum. |

A safe fix lets a replica keep its vote across a change of the node's incarnation, which the configurations cannot express.

**Test.** `TestOldPositionKeepsAVoterThatWasRebuiltSince` scripts the history without a seed, and is expected to fail. It replaces a seed that no longer showed the bug and was skipped either way.
