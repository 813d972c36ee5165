# A snapshot that was later than the restored backup could only be deleted

**Found by** the authors of snapshots, as a known limit. A tester (a model) who followed leads showed it on real processes.

**Cause.** Only the record said that a cut was confirmed, and had its name and size.

**Fix.** The store nodes keep a [manifest](../../decisions/snapshot-manifests.md) of each confirmed cut, from which a restored controller makes the record again.

**Cost.** One more sync and report before `snapshot create` returns, a key in `store_metadata` 5, and the feature `snapshot-manifests`. A snapshot that 0.4.0 took gets its manifest when that is enabled. One whose record was lost before then stays unknown, since nothing distinguishes it from an abandoned cut.

**Tests.** `TestRestoredRecordsAdoptALaterSnapshotWithItsOwnSize` and the others of its file, and `TestManifestIsReportedOnceDurableAndEndsWithItsCut`. The simulation and `TestRandomCallsAndRestores` require that every ready snapshot can be read after any restore.
