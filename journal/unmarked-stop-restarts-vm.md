# A stop without a store quorum can be lost with the records

**Found by** a review (by a model) of the stop mark. **Open.** A VM with `--auto-restart` is stopped while no segment of its first disk has a quorum. If the records are rolled back past that stop before a quorum returns, and not by `--restore-from`, the VM restarts.

**Cause.** Only the records know of that stop. The leader stores its mark once a quorum returns.

**What failed.** A stop that waits for a quorum closes this. But `disk recover` needs a stopped VM, so a disk that has lost its quorum for good would have a stop that never ends.

**Test.** `TestStopWithoutAStoreQuorumSurvivesAnUnmarkedRestore` is expected to fail.
