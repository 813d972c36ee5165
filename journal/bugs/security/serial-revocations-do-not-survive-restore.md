# Many revocations by serial number made a restore undo later ones

**Found by** a model tester of the guards. After 500 under one name, a revoked operator deleted a VM.

**Cause.** Each token repeated all earlier serial numbers, and the nodes' uploads then exceeded the limit of a request. The error was discarded.

**Fix.** Each time and serial number gets its own token. Both directions are paged by bytes, so the lists of 0.4.0 pass too, and a failure is logged.

**Cost.** None. A node of 0.4.0 fetches one page per heartbeat.

**Test.** `TestListAboveTheLimitOfARequestIsExchangedInBothDirections` and `TestRevokedSerialNumbersMatchASetUnderSeveralAuthorities`.
