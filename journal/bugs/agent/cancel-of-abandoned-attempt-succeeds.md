# `migration cancel` succeeded for a VM that had moved or was lost

**Found by** a reading of the code (by a model), after [superseded-move-reports-no-move](../controller/superseded-move-reports-no-move.md). It was not reproduced on a cluster.

**Cause.** The command took every `abandoned` attempt for a cancelled one.

**Fix.** It fails unless the VM has stayed on its source.

**Test.** `TestCancellationOfAnAbandonedAttemptFailsUnlessTheVMStayed` in `internal/cli`.
