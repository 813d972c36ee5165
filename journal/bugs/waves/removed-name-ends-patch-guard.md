# A machine took VMs during its patch, under a reused name or after the removal of its own

**Found by** a tester (a model) of the operator's tools. The machine was reinstalled during its patch and joined uncordoned, and a second machine of its quorum was reported safe.

**Cause.** Only a name that had never connected inherited the guards of a patch, and only from a host in the inventory.

**Fix.** So does a removed name, and one that was confirmed down and returns on another machine. A removed host passes its wait for an acknowledgement to the next name on its machine, once.

**The remaining cases,** a removal before the acknowledgement and a reused name that is itself in a wave, were `removed-name-ends-patch-guard`. [Permits](../../decisions/reboot-permits.md) replace the inheritance and fix both.

**Tests.** `TestReusedNameInheritsTheWaitForAnAcknowledgement`, `TestRemovedHostPassesItsWaitForAnAcknowledgementOnce`.
