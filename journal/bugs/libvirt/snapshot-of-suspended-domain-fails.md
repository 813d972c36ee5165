# A snapshot of a suspended domain failed

A model tester found it, in the part `libvirt`. `snapshot create` failed after 30 s, and did not name the pause.

**Cause.** A cut needs a session that has ended its replay, and the hold of a stopped device never did.

**Fix.** If the device's log is complete and empty, the hold ends its replay at the cut, as a start of the device would. With pending requests the cut is still refused, since a write may be on some replicas only. The error then names the pause and the remedy.

**Cost.** None. The refusal still comes after the controller's retries.

**Test.** `TestAStoppedDiskCanBeCutOnlyWithoutPendingRequests` and `TestTheDisksStayConnectedThroughFaults`.
