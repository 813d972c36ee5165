# `wave plan` for all hosts, and the start of a large stage, blocked other calls for seconds

**Found by** the fleet benchmark. At 40,000 hosts the plan's step took 2.3 s of CPU time, and the start of a wave with 2,000 slots 2.1 s.

**Cause.** The plan examined 600,000 VMs in one step. The wave signed the segments of all its first attempts in one.

**Fix.** The plan examines 512 hosts per step. Only its copy of the placement must be consistent, and that still takes 0.6 s. A wave starts 256 attempts per step. Drains are exempt, since a barrier waits for all of theirs.

**Not done.** Examining the hosts in parallel would leave the step growing with the fleet.

**Cost.** The plan for 40,000 hosts takes about 3 s longer, and its blockers are not all from one instant.

**Tests.** `TestLargePlanIsPreparedInSteps` and `TestLargeStageStartsItsAttemptsInSteps`.
