# After a restore and a failover, the end of a hook was refused

**Found by** a model tester of [the permits of machines without an agent](restore-forgets-permit-without-agent.md). The controllers were restored during the hook of a store node's or a controller's machine, and the leader then changed. The runner's report of the hook's end got "is not, or no longer, in the wave". The machine counted as down, and blocked other waves, until an operator ran `wave acknowledge`.

**Cause.** Such a machine's wave is stored in its entry of that wave, which the restored records lack. The adopted permit outlasted the leader, and its wave's id did not.

**Fix.** If no wave is known, the permit's claim identifies the hook.

**Cost.** None. A tool that has no claim must omit the wave's id in that case.

**Test.** `TestAdoptedHookOfAMachineWithoutAnAgentEndsAfterAFailover`.
