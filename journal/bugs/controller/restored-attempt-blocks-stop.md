# A restored attempt whose disk was deleted blocked a stop for good

**Found** by seed 3004603 of `TestRandomCallsAndRestores`. It was not tried on real processes.

**How it showed.** A backup had an attempt that its source had not begun. The VM's disks were deleted after a false `host confirm-down`, that backup was restored, and the host returned. The attempt stayed open, kept its destination's memory, and no stop completed.

**Cause.** The leader waited for a grant with which to begin the attempt, and a deleted disk gets none. A stop or a cancellation ends only an attempt that was sent.

**Fix.** If a connected source does not report the attempt, a stop, a cancellation or a deleted disk ends that wait. The attempt then closes like any restored one that has left no trace.

**Test.** `TestStopEndsARestoredAttemptWhoseDiskWasDeleted`.
