# A deleted disk made commands wait for ever after a restore

**Found by** a tester (a model) of the operator's tools. `disk recover --confirm` and `store remove` never ended.

**Cause.** Store nodes ignored the configuration of a deleted disk without an answer.

**Fix.** They report the deletion. The record stays for the operator to delete, says why, and holds no store node. Recovery, copies and starts are refused.

**Test.** `TestDiskThatWasDeletedSinceTheBackupBlocksNoCommand`, `TestNodeReportsADeletedDiskInAnswerToItsConfiguration`.

**What remains.** A disk that left its recorded members before its deletion shows no quorum instead, by a reading of the code. Its tombstones are on nodes that the record does not name, and do not prove that a quorum has deleted it. `disk delete` removes the record.
