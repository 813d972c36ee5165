# After a restore, a renamed host or a host of a `--no-reboot` wave got a VM during its hook

**Found by** a tester (a model) of the controller, with real processes.

**Cause.** Neither stores a release mark: a mark implies a pending reboot, and a renamed machine's hook is in the record of its former name.

**Open**, as `restore-forgets-unmarked-release`. No fix was tried.

**Tests.** One case each of `TestRestoreKeepsTheGuardsThatNoMarkReports` and `TestRestoreKeepsTheCordonOfAReleaseWithoutAMark`, expected to fail.
