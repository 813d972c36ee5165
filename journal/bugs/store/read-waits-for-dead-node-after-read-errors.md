# A read waited for a dead node after read errors had ended

**Found by** the simulation.

**Symptom.** With one node down, the other two had read errors for some milliseconds. A read of that moment stayed pending for good.

**Cause.** A read with inconclusive replies was repeated only once every member had answered.

**Fix.** The members whose replies were inconclusive are asked again every 50 ms, while the request to the third stays open. It costs nothing otherwise.

**Test.** `TestReadIsRepeatedAfterReadErrorsWhileANodeIsDown`.
