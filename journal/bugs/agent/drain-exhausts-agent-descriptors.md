# A drain exhausted the descriptors of an agent near its limit

**Found by** a tester (a model) of the clients. With a limit of 512, a synchronized drain of 37 VMs failed 6 to 17 attempts with `EMFILE`, and closed disk connections of running guests.

**Cause.** All outgoing migrations shared 64 spare descriptors.

**Fix.** For the life of each instance, the agent reserves those of its outgoing migration: 12, and 1 per disk and 3 per NIC. VMs that an earlier release has admitted, or a limit that is lowered later, can still exceed that budget.

**Cost.** That limit admits 17 such VMs. The packaged unit's limit is 1,048,576.

**Test.** `TestOutgoingMigrationDescriptorsStayReservedForTheLifeOfAnInstance`.
