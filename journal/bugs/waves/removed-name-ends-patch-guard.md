# A machine took VMs during its patch, under a reused name or after the removal of its own

**Found by** a tester (a model) of the operator's tools. The machine was reinstalled during its patch and joined uncordoned, and a second machine of its quorum was reported safe.

**Cause.** Only a name that had never connected inherited the guards of a patch, and only from a host in the inventory.

**Fix.** So does a removed name, and one that was confirmed down and returns on another machine. A removed host passes its wait for an acknowledgement to the next name on its machine, once.

**Still open,** as `removed-name-ends-patch-guard`. A reused name that is itself in a wave or has an open hook keeps its own guards and inherits none. Between a host's removal and the next agent's Hello, its machine does not count as released: `TestMachineOfARemovedHostStaysReleasedWithoutAnAgent` is expected to fail. No command could end that release, and a refusal of the removal would break a step that release 1396873 accepts.

**Tests.** `TestReusedNameInheritsTheWaitForAnAcknowledgement`, `TestRemovedHostPassesItsWaitForAnAcknowledgementOnce`.
