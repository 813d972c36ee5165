# With a third of the store nodes dead, one step of the leader took 77 s

**Found by** a tester (a model) of large fleets, who saw 4 to 5 s at 4,000 hosts. At 40,000 hosts `fleetbench -core-only` measured 77 s of CPU time. 15 s end a term, and each new leader would repeat the step.

**Cause.** One health check declared every node dead, and each of their shared groups split into all its segments: 3 million, of which 53,000 could have a target.

**Fix.** A shared group gives up a segment only if that can start its election at once, at most 1,000 tries per second. The others stay shared, and wait in a queue of their own. A health check stops at 4,096 queued groups. The leader applies a gateway's batch, and the end of its link, in as many steps as that limit needs.

The longest step is now 45 ms, and 35,768 segments were rebuilt in the first minute at a time scale of 5, where none was before.

**Cost.** Nodes that die together are declared dead over some seconds. At most 1,000 moves start per second. A group tries one of its segments per retry, so one that alone fits a nearly full target is found later.

**Tests.** `TestWorkPerStepDoesNotGrowWithTheFleet/dead-stores` and `TestInputsThatNeedSeveralStepsAreAllApplied`.
