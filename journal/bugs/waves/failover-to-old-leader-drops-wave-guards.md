# A failover to an earlier release dropped a wave's guards

## How it showed

A tester (a model) of the upgrade started a wave under an upgraded leader and killed it. A controller of 58714f6 took over and patched all three machines of a quorum at once.

## Cause

The guards are new fields of old records, and no feature covered them. Release 1396873 would likewise ignore the newer reboot guards and abandoned incarnations, and it drops a host's mark of an operator's cordon.

## Fix

The leader refuses a wave and `store abandon` until the feature `safety-records` is enabled, and an import, a reboot, `--auto-restart` and store maintenance until `controller-records-3` is. Meanwhile a cordon is also stored in the waves in which its host has failed, where both releases read it.

## Cost

Those commands wait for the last controller's upgrade. A wave that an earlier release has started is not halted, since it may be the one that upgrades the controllers.

## Test

`TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore` and `TestOperatorCordonOutlastsTheTermOfAnEarlierLeader` in `internal/controller/core`, and `TestRequestThatAnEarlierControllerWouldIgnoreWaitsForItsUpgrade` in `test/upgrade`.
