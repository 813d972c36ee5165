# A cluster without a disk or VM kept its revocations from the nodes

**Found by** a model tester of the operator's tools. A restore undid them.

**Cause.** The digest travels only beside a position, which unused records do not send.

**Fix.** A revocation ends that state, like a disk. A digest alone would have been a command to a node of 0.4.0.

**Cost.** None.

**Test.** `TestOperatorWhoWasRevokedAfterTheBackupGetsNoConfirmationCode`.
