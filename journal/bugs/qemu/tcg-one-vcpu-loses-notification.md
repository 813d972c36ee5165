# A TCG guest with one vCPU lost a kick

**Found by** a tester (a model) of the core. A small driver with event index stalled within 100,000 requests, with requests in its ring that the agent never took.

**Cause.** With one possible vCPU, TCG emits no host fence for a locked instruction. The guest's read of `avail_event` can pass its store of `avail.idx`, and likewise for `used_event`.

**Fix.** Every 250 ms the agent scans the rings of such a guest and sends the interrupts that the guest has suppressed. `maxcpus=2` would make TCG emit fences, but changes the machine, and so would not help a running guest.

**Cost.** A timer and up to four spurious interrupts per second and queue for those guests. A request that meets the race takes up to 250 ms longer.

**Test.** `TestPollingRecoversALostKickAndALostInterrupt`.
