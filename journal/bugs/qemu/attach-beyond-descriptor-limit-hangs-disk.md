# `vm attach` ignored the descriptor limits, and the new disk hung

**Found by** a tester (a model) of QEMU guests. With a hard limit of 1,024, the fourth attached disk of 64 queues was reported as attached, and its first request never completed.

**Cause.** Only a launch checked QEMU's limit and the agent's descriptor budget.

**Fix.** `AddDisk` makes the launch's check. It reads the limit of the QEMU process, not the agent's: an agent that was restarted with a higher limit would pass the same hang. The agent reserves the disk's share before it opens the volume, and releases it at a removal or a failure.

**Cost.** Such an attachment is refused.

**Tests.** `TestAddDiskIsRefusedAboveTheDescriptorLimitOfQEMU`, `TestReservationFollowsAttachedAndDetachedDisks`.
