# A wave suspended the rebuild of a dead machine

**Found by** the model tester of waves. The disk kept two replicas for the patch timeout.

**Cause.** Every permit made its store node's absence a planned one. A spare node whose machine was merely safe could not be a target either.

**Fix.** An absence is not planned if the host is confirmed down, or if it began before the permit. A failing replica may move to a node that may stop, as long as the other two may not.

**Test.** `TestMachineThatIsConfirmedDownIsRebuiltDuringItsDrain`.
