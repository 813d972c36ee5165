# After a power cut, single steps of the leader grew with the number of VMs

**Found by** a developer (a model), by reading the code and with `fleetbench -core-only`. With a failover while the VMs start, one step took 1.3 s at 2,000 hosts. That would be 25 s at 40,000, and 15 s end a term.

**Cause.** Six loops queued every waiting object at once: the start of a term, the VMs that wait for placement, the stale VMs at the last host's Hello, the starting VMs of a store node that connects, the hosts that become unreachable, and the early surveys that lack a quorum.
Also, a period of polls began before their work. Polls that took over 20 ms therefore ran again before each waiting input, and the commits waited behind 256 calls of `vm start-lost`.

**Fix.** `queueVMSoon` queues 512 VMs at once, and the rest in a poll queue. Unreachable hosts come in batches, and early surveys have a rate. A poll queue pauses for 20 ms after the step that has used its quota.

**Cost.** A full poll queue on an otherwise idle leader runs half as fast. In a fleet without power, the last VM shows as unreachable 25 s after the first.

**Tests.** `TestWorkPerStepDoesNotGrowWithTheFleet/power-cut` and `TestSlowPollsLeaveTimeForOtherInputs`.
