# Later VMs took the descriptors of a booting guest's queues

**Found by** a tester (a model) of the clients. Near the agent's descriptor limit, the disks of a guest hung when it loaded its driver.

**Cause.** The agent released an instance's reservation once its disks were held, long before a guest starts its queues, each of which costs a kick descriptor.

**Fix.** One descriptor per queue stays reserved for the life of the instance, also after an adoption.

**Cost.** A started queue is counted twice, so an agent near its limit refuses new VMs earlier.

**Test.** `TestKickDescriptorsStayReservedForTheLifeOfAnInstance`.
