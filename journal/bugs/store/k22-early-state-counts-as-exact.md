# The merged positions that 0.2.0 left for a stopped disk counted as exact

**Found by** a reading of the code (by a model), as the remainder of [an earlier bug](merged-positions-count-as-exact.md).

**Cause.** A leader took such a state for that of the disk's last owner, and saved it as exact with the record's next change. A member's position in it may be from before an owner that was lost, and then verified a rolled-back voter.

**Fix.** Such a state is inexact. A record that 0.3.0 or 0.4.0 has already converted is recognized, since only a real final state comes with the segments' versions.

**Cost.** A restarted replica of a disk that has been unused since 0.2.0 catches up from both peers, and waits if one is absent.

**Test.** `TestMergedPositionsOfAnEarlyReleaseAreNotExact`.
