# A QEMU that dies with its agent after Commit leaves the VM paused

**Found by** a model that fixed [the loss of that VM](destination-crash-after-commit-loses-vm.md). The migration is `unresolvable`, although the guest never ran on the destination.

**Cause.** Only the agent that had the monitor's socket could prove that QEMU had not read `cont`. The proof ends with both processes.

**Open.** No fix was built. Resuming the source without a proof could repeat steps that the guest has made. `migration resolve --restart` boots the VM from its disks, and its memory is lost.

**Test.** `TestQEMUThatDiesWithItsAgentBeforeItsFirstStepCostsARollback` in `test/qemu` is expected to fail. It requires that the remedy works, and that a saved block survives.
