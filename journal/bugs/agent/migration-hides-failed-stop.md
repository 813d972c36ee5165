# A migration turned a failed stop or reboot into a success

**Found by** a reading of the code (by a model). A command that asked for its result during or after a later handoff, as after a failover, succeeded although the guest had not stopped.

**Cause.** The result was derived from the VM's reason, which an arrival clears, and from its having an owner, which it lacks in a handoff.

**Fix.** The failure has its own field, which lasts until the next stop or boot. A VM with an open attempt counts as running.

**Test.** `TestFailedStopStaysFailedThroughAMigration` in `internal/controller/core`.
