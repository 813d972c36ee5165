# A revoked operator can confirm rolled-back records while no store node runs

**Found by** a model tester of the fixes to revocations, on the real daemons. It rolled the only controller's directory back to before a revocation, with every store node stopped. The revoked operator read the code and confirmed. Release 0.4.0 does the same.

**Cause.** Only the absent nodes have the revocation, and the controller cannot tell this state from the loss of every witness, in which an operator must be able to confirm.

**Open.** Withholding the code in that state was tried, and broke that recovery: see `revoked-operator-confirms-restore.md`.

**Test.** `TestRevokedOperatorGetsNoConfirmationCodeAfterARollbackWithoutNodes`, expected to fail.
