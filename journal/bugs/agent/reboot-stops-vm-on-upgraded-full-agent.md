# A reboot left a VM lost on an upgraded agent with a low descriptor limit

**Found by** a tester (a model) of the fixes to the agent, with a limit of 512 and 24 VMs of release 1396873.

**Cause.** [The reserve for migrations](drain-exhausts-agent-descriptors.md) put the adopted VMs above the budget, so the agent refused even a VM's next boot. That fix caused this bug.

**Fix.** The reserve does not count while the agent has fewer instances than it has adopted.

**Test.** `TestAdoptedInstanceCanBootAgainAboveTheMigrationBudget`.
