# A revoked operator could confirm rolled-back records while no store node ran

**Found by** a model tester of the fixes to revocations, on the real daemons. It rolled the only controller's directory back to before a revocation, with every store node stopped. The revoked operator read the code and confirmed. Release 0.4.0 does the same.

**Cause.** Only the absent nodes have the revocation, and the controller cannot tell this state from the loss of every witness, in which an operator must be able to confirm.

**Fix.** Records that await their witnesses have no code either until a store node has connected. [An earlier attempt](revoked-operator-confirms-restore.md) was undone because the runbook confirmed without any node. But a cluster without a store node can serve no disk, so starting one first costs only the order of two steps, and the refusal names that step.

**Cost.** After the loss of every store node, an operator starts one, even an empty one, before `cluster reconcile --confirm`. If only an empty one runs, nothing that is connected has the revocation, and no rule can refuse that operator without refusing a valid one.

**Test.** `TestRevokedOperatorGetsNoConfirmationCodeAfterARollbackWithoutNodes`. `TestRolledBackControllerIsDetectedAfterARestartOfEveryNode` now connects an empty node before it confirms.
