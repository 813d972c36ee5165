# A revoked operator's export blamed the store

**Found by** a tester (a model) of the guards, as a lead. The command ended after 30 s with "no store quorum has answered".

**Cause.** Store nodes close a revoked peer's links without a cause. The renewal of a disk's grant ignored the controller's refusal, and the export of a snapshot made no call.

**Fix.** Every copy calls the controller once a second, and fails with its second refusal in a row. The first may belong to a connection whose certificate has been replaced. A copy that fails earlier asks once more, and reports a refusal as its cause.

**Cost.** One call a second during the export of a snapshot.

**Test.** `TestExportOfARevokedOperatorFailsWithTheCause`.
