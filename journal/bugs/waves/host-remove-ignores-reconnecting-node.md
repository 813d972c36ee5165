# `host remove` ended a release while a store node reconnected

**Found by** a reading of the code by a tester (a model). The core reproduced it with simulated nodes.

**Cause.** [The refusal](host-remove-ends-drain-release.md) counted only connected nodes. The bug needs a `host confirm-down` of a machine that is still on.

**Fix.** A disconnected store node or controller counts until it would be dead, unless the leader saw it disconnect at most 3 s after the host. That exception lets a removal follow a real power-off at once. A machine whose nodes are cut off together looks the same, so there the confirmation is trusted.

**Test.** `TestRemovalEndsNoReleaseWhileTheStoreNodeReconnects`, and `TestDrainedMachineIsRemovedAtOnceAfterItsPowerOff` for the exception.
