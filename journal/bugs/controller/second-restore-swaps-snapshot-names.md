# After a second restore, a snapshot's name selected an earlier snapshot

**Found by** a model tester of the restore fixes. A snapshot had been adopted as `nightly-ID`, and a later one was created as `nightly`. After the restore of a backup without either, `disk export --snapshot nightly` gave the earlier contents.

**Cause.** The adoption renamed only the record. Two manifests had one name, and the first to be reported took it.

**Fix.** The controller answers each report of a renamed snapshot's cut with its manifest, and a replica replaces a manifest that differs. Giving the name to the latest snapshot was rejected: a rename between `snapshot list` and `snapshot delete` would delete the wrong one. Cost: one small command per report of such a disk. A replica that is absent from the first restore until the second keeps the old name.

**Tests.** `TestSuffixOfAnAdoptedSnapshotOutlastsASecondRestore`, `TestManifestIsReportedOnceDurableAndEndsWithItsCut`.
