# A trim of unused space inflated each overlay

**Found by** a model tester of networks and Linux guests. Each overlay of a 256 GiB disk with 1 MiB of data took 512 MiB.

**Cause.** The store lists a discarded range as changed whatever it held. It must: a replica that missed a write and one that missed its discard would otherwise return the old data.

**Fix.** Each manifest has a compressed bitmap of the 2 MiB regions that may have data, and an overlay omits zeros elsewhere. Reading the base's files instead would break the promise that only the manifest is needed.

**Cost.** An optional manifest field. The first overlay on an export of 0.4.0 is still large.

**Test.** `TestTrimOfUnusedSpaceAddsNothingToAnOverlay`, `TestOverlaysWithoutKnownZerosRestoreEverySnapshot` and `TestDamagedDataMapIsRefused`.
