# A QEMU that died with its agent after Commit left the VM paused

**Found by** a model that fixed [the loss of that VM](../agent/destination-crash-after-commit-loses-vm.md). The migration was `unresolvable`, although the guest never ran on the destination.

**Cause.** Only the agent that had the monitor's socket could prove that QEMU had not read `cont`. The proof ended with both processes.

**Fix.** A destination's QEMU writes its trace events `runstate_set` and `vhost_dev_start` to a file in the runtime directory. Each precedes its effect. If the file's only line is the end of the load and the process has exited, no vCPU has run and no disk has started, so the next agent answers Aborted. That line also shows that tracing works, and allocates the page for the next one. An empty or missing file proves nothing. The trace ends 250 ms after the first step.

A log of the second monitor's events was rejected: QEMU cannot close it, and it misses the disk that a paused QEMU starts when it reconnects.

**Cost.** One file per incoming copy, and in the pause two short writes and up to two per disk. A QEMU that was built without the trace backend `log` behaves as before.

**Tests.** `TestQEMUThatDiesWithItsAgentBeforeItsFirstStepCausesRollback` was an expected failure. `TestQEMUThatDiesWithItsAgentAfterItsFirstStepLeavesTheSourcePaused` and `TestOnlyATraceThatEndsWithTheLoadProvesThatTheGuestNeverRan` guard against a false proof.
