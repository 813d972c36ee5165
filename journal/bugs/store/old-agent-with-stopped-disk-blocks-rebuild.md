# A rebuild waited for an old agent without saying so

## How it showed

A tester (a model) of the upgrade wiped a store node while a guest on an agent of 58714f6 had unloaded its disk driver. The replica was not rebuilt, and only "does not vote yet" was shown.

## Cause

A restarted replica serves no copy until the disk's owner has checked it for a rollback, which that agent does only with a request. The wait was shown only for a learner.

## Fix

The wait is shown for every rebuild, with the upgrade of the host as its remedy. The wait itself stays: without the owner's check, a rolled-back replica could be the source.

The controller could answer for such an agent once the sources have caught up from both peers. That was rejected by reasoning. A source may acknowledge a write, be rolled back, and catch up before the write reaches the second voter. The host then completes it, and only the host knows that the source lacks it. A rebuild of that second voter would lose the write silently.

## Cost

The segment has two replicas until the host is upgraded or the guest uses the disk. The original script requires the rebuild.

## Test

`TestRebuildWithoutALearnerNamesTheOwnerThatItWaitsFor` in `internal/controller/core`. `TestReplicaOfAStoppedDiskOnAHostOfTheReleaseIsRebuilt` in `test/qemu` shows the wait, and is expected to fail.
