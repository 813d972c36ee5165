# `host remove` ended the release of a drained machine

**Found by** a reading of the code by a tester (a model). The core reproduced it with simulated nodes.

**Cause.** The fix of [host-remove-ends-store-release](host-remove-ends-store-release.md) covered only a hook's reboot. After any other release, a second machine of the quorum could become safe.

**Fix.** The removal is refused while the host is released and a store node or a controller of its machine is connected. `host uncordon` ends the release.

**Test.** `TestReleaseOfADrainedMachineEndsNeitherWithTimeNorByARemoval`.
