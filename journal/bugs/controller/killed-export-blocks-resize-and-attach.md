# A killed export blocked `disk resize` and `vm attach` for good

**Found by** a model tester (part `disks`). Both were refused long after the grant was overdue.

**Cause.** Neither ended an overdue grant.

**Fix.** Both do, and the refusal says when to repeat the command. A timer in the ledger was rejected: it would also fail a paused export whose disk nobody needs.

**Test.** `TestKilledExportBlocksNothingOnceItIsOverdue`.
