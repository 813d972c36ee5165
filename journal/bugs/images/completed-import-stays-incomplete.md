# A completed import stayed incomplete after a restore

**Found by** a tester (a model) of the operator's tools. A backup from during the import made the disk unusable, and the advice overwrote it.

**Cause.** A survey could set the flag, and never clear it.

**Fix.** The highest fence decides in both directions. The first start of a recorded grant does not, since an import sets the flag after that. A leader surveys each incomplete disk without waiting for a command.

**Test.** `TestReplicasDecideWhetherAnImportHasCompleted/completed`.
