# A drain exited with 0 before the check of a disconnected VM

**Found by** a model that tested the drains. In the 1.5 s between a move and the check of its NIC, it restarted the destination's agent, or froze that agent and restarted the controller.

**Cause.** Three states passed for a verdict: a new agent's reports before it had adopted the VMM, a successful repetition of the program's `attach`, and no report at all to a new leader.

**Fix.** The check is pending in each of them. After an `attach`, it ends with the program's next `check`.

**Cost.** If the leader changes during a drain, and a host that got a VM with a NIC in the last 30 s stays disconnected for the rest of those, the drain has a problem, although the earlier leader may have had the verdict.

**Test.** `TestDrainWaitsForTheCheckOfAHostThatHasNotReportedToANewLeader` and `TestFirstCheckAfterAnAdoptionRunsTheProgramsCheck`. The reports before the adoption were tested only on real processes.
