# A wiped controller answered from its records after an upgrade of its store nodes

**Found by** a tester (a model) of the fixes to the controllers. After two restarts, `vm list` showed one of two VMs.

**Cause.** Nodes without a position confirmed the records at once if they connected first. They then got a position, and were [the majority](adopted-disk-ends-refusal-of-empty-records.md) of the next term.

**Fix.** In records with a disk, only nodes with a position confirm them before the timeout of 10 s. Nodes that could disprove the records must connect within that time.

**Test.** `TestNodesWithoutAPositionConfirmRecordsOnlyAfterTheTimeout`.
