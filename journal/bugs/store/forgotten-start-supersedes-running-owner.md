# A store node refuses the position of a wrongly confirmed host that keeps its VM (open)

**Found by** seed 82045682 of the simulation at f23da274, and traced by a model tester. Seed 93000735 shows it since c75ff6c3. It was not tried on real processes.

**Symptom.** A running host was confirmed down, and `vm start` got a grant that never fenced. One voter was wiped, and the others lost power. The host returned, the records were restored, and the old copy stayed the owner. It stalled, and `vm show` advised `store abandon`.

**Cause.** Both admissions named the old copy's grant as superseded, rightly at that time. A node keeps such an entry from current records for its whole boot, so another restart should end the stall, as in [the related bug](restored-admission-supersedes-running-owner.md).

**Not fixed.** Restored records cannot show that the start never wrote, so lowering this entry would widen the [loss of K18](k18-superseded-owner-verifies-replica.md). Whether the stall also arises without a restore was not shown.

**Test.** `TestAdmissionCanBeCorrectedIfAWronglyConfirmedHostKeepsItsVM` is an expected failure.
