# A recovery after a restore reused a generation

**Found by** a tester (a model) of the operator's tools, from the code. In a test, two recoveries on either side of a restore signed different configurations with one version. Had the first one's version been higher, its return would have discarded the second.

**Cause.** A recovery took the generation after the highest that a connected node knew.

**Fix.** A disk that was ever restored or adopted skips 16 generations, so it can be recovered 255 times. The lost records are the only other source of the number, so a collision remains possible if the operator gives up every node of a recovery that they had, and that one had skipped too, or the restore left no mark.

**Test.** `TestRecoveryAfterARestoreOutranksOneThatTheRecordsLack`.
