# Leads that the tester of waves saw once

**Found by** that model tester, on real processes, without scripts. All six were real.

| Lead | Fix | Test |
|---|---|---|
| Half of the last stage failed without a halt, and a pause skipped that halt | It is checked at each failure, also in a pause. One failure now halts a stage of two. | `TestHalfOfTheLastStageHaltsItsWave` |
| A stall on a draining host halted nothing | It halts, unless the VM has not worked since the leader's start: such a stall may precede the wave. | `TestStallOnADrainingHostHaltsItsWave` |
| A loss on a queued host gave exit code 0 | [It is a problem](drain-misses-lost-vm.md). | `TestLossOnAQueuedHostFailsItsWaveAndTheDrainThatMovedTheVM` |
| A cordoned shared machine kept its permit after a wave without reboots | Only a drain's permit outlasts the wave. | `TestCordonedMachineKeepsNoPermitAfterItsWave` |
| A shared machine failed while it waited for another wave's patch | That wait is no stall while the other wave runs. | `TestSharedMachineWaitsForThePatchOfAnotherWave` |
| A proof started over with each restart of the agent | The host is a suspect after two health periods and the stall timeout. | `TestHostWhoseAgentKeepsRestartingFailsItsProof` |

From its reading, a domain with `--moved-externally` is also no longer chosen for a proof. That change has no test.
