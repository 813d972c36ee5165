# After a restore, a second machine of a quorum was safe while the agent of the first was down

**Found by** a tester (a model) of the controller, with real processes.

**Cause.** The release mark arrives only in a Hello, and a host that has not connected counts as unreleased.

**Open**, as `restore-forgets-unmarked-release`. No fix was tried. One would count such a machine as released until its agent connects or is confirmed down, across changes of leader.

**Test.** A case of `TestRestoreKeepsTheGuardsThatNoMarkReports`, expected to fail.
