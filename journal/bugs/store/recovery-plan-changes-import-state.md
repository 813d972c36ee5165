# A recovery's plan marked a disk as incomplete

**Found by** a tester (a model) of the operator's tools, from the code. In a test, `disk recover` without `--confirm` changed the disk's record. The same tester noted that `store abandon` said that no segment waits, even if one had no quorum.

**Cause.** The plan's survey corrected the record, although its one survivor had only missed the end of the import.

**Fix.** Only a confirmed recovery does so. `store abandon` names `disk recover`.

**Test.** `TestUnconfirmedRecoveryLeavesAnImportComplete`.
