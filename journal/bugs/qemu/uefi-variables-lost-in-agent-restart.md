# An ended guest's UEFI variables were only in its agent's memory

**Found by** a tester (a model) of the reports. A guest wrote a variable and powered off without a controller, and a restart of the agent lost it. The disks' final positions were lost in the same way.

**Cause.** The copy's directory was removed before the controller had its final state.

**Fix.** That state is saved beside the record first, and repeated in every Hello until the leader acknowledges it after its write. An agent that adopts a dead QEMU also reads its variables.

**Test.** `TestEndStateOutlivesTheAgentUntilItIsAcknowledged`.
