# `--log-level warn` turned the audit log off

**Found by** a model tester of the guards. No call had a line.

**Cause.** The lines had the level INFO.

**Fix.** They go to the log's handler directly.

**Cost.** None.

**Test.** `TestAuditLogIgnoresTheLogLevel`.
