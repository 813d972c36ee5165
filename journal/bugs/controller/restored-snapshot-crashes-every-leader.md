# A restored snapshot or clone of a deleted disk crashed every leader

**Found by** a model tester (part `disks`). Leaders panicked in `BuildConfiguration` every 2 s.

**Cause.** A disk that a quorum has deleted keeps its record and has no groups.

**Fix.** `BuildConfiguration` reads the record. Such a snapshot is damaged, such a clone fails, and a new snapshot is refused. Returning nil from `GetDisk` would have moved the panic to the creation. [A panic also ends only the term now](../../decisions/panic-ends-the-term.md).

**Test.** `TestRestoredSnapshotAndCloneOfDeletedDisksCanBeDeleted`.
