# A wave of one stage skipped its canary if the sample VM was migrating or stopped

**Found by** a tester (a model) of the controller. The wave exited with 0 although no VM had run on its patch.

**Cause.** [The final canary](single-stage-succeeds-untested.md) is one of a host's sample VMs, of which there is one for each kind of VMM. A VM with an open attempt can get no reservation, and so counted as unable to return.

**Fix.** A wave also records up to 256 other VMs of each host, and moves one of those back if no sample VM can return. If none can, it waits for a migrating one, at most for the stall timeout.

**Cost.** 8 bytes for each such VM in the wave's records.

**Limit.** If no former VM of any of its hosts can return, the wave ends with the health check alone, as one over empty hosts does, and shows no proven host. It takes no other VM, because a host could fail for refusing one that it never ran. A host that a leader of an earlier release has admitted has only its sample VMs.

**Tests.** `TestSingleStageReplacesASampleVMThatCannotReturn`, `TestSingleStageWaitsForAMigratingSampleVMUntilTheStallTimeout`, `TestSingleStageEndsWithoutARunningFormerVM`.
