# A clone that had not started was adopted as a complete disk of zeros

**Found by** a tester (a model) of the operator's tools.

**Cause.** The replicas exist from the disk's creation, but only the first fence marks a clone or an import as incomplete.

**Fix.** `disk adopt` makes a disk without any fence incomplete. Such a disk has no data. If the fence was on absent nodes, their survey corrects the record.

**Rejected.** A refusal would leave the orphan without a way to be deleted. A mark in the first configuration changes a signed format, and misses the disks that exist.

**Cost.** An empty disk of `disk create` that nothing has used is adopted as incomplete too. Delete it, or import into it.

**Test.** `TestCloneWithoutAFenceIsAdoptedAsIncomplete`.
