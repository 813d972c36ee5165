# A pending `vm detach` said that a migrating VM had ended

**Found by** a model tester (part `disks`). The command failed during a handoff.

**Cause.** A VM has no active owner between the release and the destination's report.

**Fix.** The call waits while an attempt, a start or a stop is open.

**Test.** `TestDetachmentWaitsThroughAMigration`.
