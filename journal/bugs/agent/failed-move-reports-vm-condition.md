# `vm migrate` reported the VM's condition in place of its failure

**Found by** a tester (a model) of the core, as a lead. On a source without the store, attempts that had met an agent restart were reported as "no quorum".

**Cause.** The error used the reason in the VM's view, which prefers a present stall to the last failure.

**Fix.** For a running VM without an open attempt, it uses the recorded failure.

**Test.** `TestFailedMigrationOfAStalledVMReportsTheAttemptsReason`.
