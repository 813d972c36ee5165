# `store abandon` of a node that runs without its mount ends no wait

**Found by** a tester (a model) of the store, in the fix of `abandon-without-spare-keeps-waiting`.

**Symptom.** Without a spare node, a read or a recovery that needs a block which only that node had intact still waits after the command. No data is lost.

**Cause.** The host accepts an abandonment only while it has no link to the voter (`awaitThirdVoter`). This node keeps the link up, and refuses each request.

**Fix.** A voter that has just refused a request counts like one without a link. It costs nothing.

**Test.** `TestAbandoningAVoterThatRunsWithoutItsMountFailsTheReadOfADamagedBlock`.
