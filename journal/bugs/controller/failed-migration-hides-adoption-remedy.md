# A failed migration hid the remedy of a copy that cannot be adopted

**Found by** `TestRandomCallsAndRestores`, seed 4015974: a second reconciliation changed a VM's reason.

**How it showed.** After a restore, a VM ran with a disk that the records had as another VM's first. Each failed attempt to move it replaced the remedy in its reason with "the attempt names other disks than the VM has", for up to 5 s.

**Cause.** Both write `Vm.reason`, and only the adoption's next retry wrote the remedy again.

**Fix.** The failure queues such a VM at once. The migration's record keeps its own reason.

**Test.** `TestFailedMigrationKeepsTheRemedyOfACopyThatCannotBeAdopted`.
