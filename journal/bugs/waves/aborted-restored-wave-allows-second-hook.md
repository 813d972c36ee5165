# After the abort of a restored wave, a host got a second hook beside its first

**Found by** a tester (a model) of the controller, with real processes.

**Cause.** The leader assumed that a halted wave would be resumed, which states that it has ordered no reboot. It did not know of the open hook.

**Fix.** The [mark restores the claim](restored-mark-ends-at-first-reboot.md), which neither a resume nor an abort ends.

**Not covered.** A patch that has no claim, or whose hook has ended with its reboot still ahead. Also a host that the backup has as `safe`: the next leader drops its claim when it loads the wave. `TestRestoreKeepsTheGuardsThatNoMarkReports` is expected to fail for the last two.

**Test.** `TestAbortOfARestoredWaveDoesNotEndAnOpenHook`.
