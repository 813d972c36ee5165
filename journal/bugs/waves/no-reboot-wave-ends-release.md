# A wave without reboots erased a drain's release

**Found by** a tester (a model) of the operator's tools. A second machine of the same quorum was then reported safe.

**Cause.** A host that was done got a new maintenance record, even if it stayed cordoned in the same boot.

**Fix.** Such a host keeps its release.

**Test.** `TestWaveWithoutARebootKeepsTheReleaseOfADrain` in `internal/controller/core`.
