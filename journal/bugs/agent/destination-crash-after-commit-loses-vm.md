# The source dropped the only live copy after a crash of the destination

**Found by** a tester (a model) of the known faults. The destination's agent and VMM died between Commit and the first step, and the next agent answered Running.

**Cause.** Only the agent that took Commit knew that Running was still withheld.

**Fix.** The record says so. The next agent answers Running only once the guest runs. If the VMM is dead it answers Aborted on a proof that outlives both, and otherwise Unknown, so the source keeps its paused copy. The stand-in leaves that proof in the size of its lock file. QEMU leaves it in [a trace](../qemu/qemu-dead-with-agent-leaves-vm-paused.md). The first version used the size that also marks a revoked lock, so every dead stand-in had the proof; a test of another change showed that. The second kept the proof until the first step, although the disks start earlier and take the new epoch; the simulation showed that, and the proof now ends when the guest reads Resume. It costs one more save of the record after the first step.

**Test.** `TestGuestThatDiesWithItsAgentBeforeItsFirstStepCausesRollback`, `TestSourceKeepsItsCopyIfTheDestinationDiesWithItsAgent` and `TestProofThatOutlivesTheAgentCountsUntilCommitIsFinal`. The second replaces a case that required the source to drop its copy. `TestOnlyAGuestThatHasNotSteppedLeavesTheProof` covers the lock file. `TestGuestThatDiesInADiskStartLeavesNoProof` fails if the proof outlasts the start of a disk; a tester (a model) of guests also found that, as stale reads after the source had resumed.
