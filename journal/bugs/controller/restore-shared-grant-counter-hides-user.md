# An export of one disk hid the user of another

**Found by** a tester (a model) of the operator's tools. After a restore, an export of a VM's first disk let a second export, or a deletion, take its other disk from a running VM.

**Cause.** A VM's disks share one counter. The export raised it to the number of the other VM's grant, which then looked recorded.

**Fix.** A disk that has not been surveyed keeps its own `recorded_grant_number` when the counter rises, and takes that with it when it is detached. A disk that a VM without a record has shown a grant of is refused whatever the numbers are.

**What failed.** Checking all of the VM's disks first would have refused the export of an intact disk whose sibling is in use or has no quorum.

**Test.** `TestExportOfOneDiskHidesNoUserOfAnother`.
