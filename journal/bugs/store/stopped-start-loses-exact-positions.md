# A start that was stopped before its guest ran made the disk's positions inexact

**Found by** a tester (a model) of the store, in the fix of `short-rollback-loses-write`.

**Symptom.** With one store node down, `vm start --no-wait`, `vm stop --force` and a restart of a second node made the next start wait for the first node.

**Cause.** The stop revoked the start's grant, and no store state ever arrived for it. The controller had to assume that it was used.

**Fix.** The host's answer to the revocation says whether its record proves that the VM never ran under the grant, and only then does the controller skip it.
A host with a damaged record gives no such proof. A copy that ends before any report has shown it running now leaves its states too; they were
dropped, and the failed start then counted as unused.

**Cost.** One additive field. The positions stay inexact, which is safe, if the host is of an earlier release, or the answer is lost, or the start had just failed.
So do those that an earlier release stored before an unused grant, until the disk is next used: its records do not tell whether that grant was used.

**Tests.** `TestPositionsStayExactAcrossAStoppedStart`, `TestPositionsOfACopyThatEndsBeforeItsFirstReportAreKept` and `TestRevocationProvesOnlyAGrantThatNeverRanUnused`.
