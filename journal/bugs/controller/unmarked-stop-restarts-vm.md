# A stop without a store quorum was lost with the records

**Found by** a review (by a model) of the stop mark. A VM with `--auto-restart` was stopped while its first disk had no quorum. The records were rolled back, not by `--restore-from`, before one returned, and the VM restarted.

**Cause.** The stop was confirmed while only the records knew of it. After the rollback, every node had the same state as after a power loss.

**Fix.** Every disk gets the mark. The stop or deletion of a VM that has ever had `--auto-restart` ends its guest at once, but stays `stopping` until one disk has it. `disk recover` and `vm start` work meanwhile, and the stop ends if too many nodes are wiped, removed or confirmed down for a quorum to return. The cost is that `vm stop` of such a VM fails at its timeout during a store outage.

**Test.** `TestStopWithoutAStoreQuorumSurvivesAnUnmarkedRestore`, `TestStopIsMarkedOnAnyDiskThatHasAQuorum` and their neighbours in `internal/controller/core`.
