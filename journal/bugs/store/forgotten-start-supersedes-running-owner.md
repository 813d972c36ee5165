# A store node refuses the position of a wrongly confirmed host that keeps its VM (open)

**Found by** seed 82045682 of the simulation at f23da274, and traced by a model tester. Seed 93000735 shows it since c75ff6c3. It was not tried on real processes.

**Symptom.** A running host was confirmed down, and `vm start` got a grant that never fenced. One voter was wiped, and the others lost power. The host returned, the records were restored, and the old copy stayed the owner. It stalled, and `vm show` advised `store abandon`.

**Cause.** Both admissions named the old copy's grant as superseded, rightly at that time. A node keeps such an entry from current records for its whole boot, so another restart should end the stall, as in [the related bug](restored-admission-supersedes-running-owner.md).

**Not fixed.** Restored records cannot show that the start never wrote, so lowering this entry would widen the [loss of K18](k18-superseded-owner-verifies-replica.md).

**It needs neither a restore nor a start.** Seeds 100056496 and 100063094 at 8b16106f have no restore. The second has no `vm start` either: after `host confirm-down`, the grant of the open migration counts as the latest. A build that ignores superseded grants passes both, and fails `TestSupersededOwnerVerifiesNoReplicaThatLostItsSuccessorsFence`. Lowering the entry only when records that were never restored take the old owner back was not tried.

**Tests.** `TestAdmissionCanBeCorrectedIfAWronglyConfirmedHostKeepsItsVM` and `TestAdmissionCanBeCorrectedIfAWronglyConfirmedSourceKeepsItsVM` are expected failures.
