# A revoked operator could confirm restored records

**Found by** a model tester of earlier leads. No node had reached the controller yet.

**Cause.** Only the nodes had the later revocation.

**Fix.** Restored or disputed records have no confirmation code until a store node has been connected for 1.5 s, and the caller is checked again after that wait. Hosts do not count, since a reboot empties their lists.

**Cost.** `cluster reconcile` waits up to 1.5 s once per process, and needs one store node. A store node with revocations passes them on before its Hello, which costs each of its connections one round trip. At first the two ran concurrently, and a slow link let the operator through.
So the time covers only the exchange between two controllers. If the only connected store node is empty, nothing has the revocation. An undetected rollback while every store node is down has [its own entry](revoked-operator-confirms-rolled-back-records.md).

**Test.** `TestOperatorWhoWasRevokedAfterTheBackupGetsNoConfirmationCode` and `TestRevokedOperatorGetsNoConfirmationCodeIfTheNodesLinksAreSlow`.
