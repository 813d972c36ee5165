# Restored records confirmed the boot of a source that had forgotten a move

**Found by** the authors and testers (models) of earlier releases, as a known limit. It was shown in `storetest`, and not on real processes.

**How it showed.** A source was rolled back past a joint version, restored records lacked that version, and its other members were unreachable. It then formed a quorum with the leaving voter under the old configuration, and a completed write was lost.

**Cause.** An admission replaces the answer of an absent voter, because the records know every move. Restored records do not.

**Fix.** The admission of a node that has restarted since the backup has `may_lack_configurations`, and replaces no voter. Once the leader has adopted the connected nodes' configurations, `ConfirmConfigurations` names the nodes that have not reported since the restore. Only those remain awaited, and the command is repeated as they report or are confirmed down.

**Rejected.** Listing each segment as outdated in the admission: nothing would end that wait. One flag for the node, lifted when its recorded peers have reported: it misses the disks that the records lack.

**Cost.** After a restore or a confirmation, a running guest waits for `store confirm-down` if one of its store nodes is absent and another has restarted since the backup. A cold start already did. The first command follows up to 10 s into the term. Each such node gets one small command per heartbeat while the list changes. A node of 0.4.0 ignores both messages.

**A voter that has joined since the backup** was missing from that list, since its record awaits no incarnation, and an orphan's members had no record at all. The leader now surveys the node's orphans first, and names every store without a position.

**Tests.** `TestRestartedStoreAwaitsAVoterThatHasJoinedSinceTheBackup`, `TestWriteSurvivesASourceAndAControllerThatForgetAMove`, `TestRestoredControllerReplacesOnlyAVoterThatItDoesNotAwait` and `TestRestoredRecordsNameTheUnreportedStoresToARestartedOne`.
