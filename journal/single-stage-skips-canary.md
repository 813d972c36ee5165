# A wave of one stage skipped its canary if the sample VM was migrating or stopped

**Found by** a tester (a model) of the controller. The wave exited with 0 although no VM had run on its patch.

**Cause.** [The final canary](single-stage-succeeds-untested.md) is one of a host's sample VMs, of which there is one for each kind of VMM. A VM with an open attempt can get no reservation, and so counted as unable to return.

**Fix.** If no other sample VM can return, the wave waits for a migrating one, at most for the stall timeout.

**Still open,** as `single-stage-skips-canary`. If every sample VM is stopped or deleted, the wave ends without a proof. It records no other former VM of a host, and a host could fail for refusing a VM that it never ran. No fix was tried.

**Tests.** `TestSingleStageWaitsForAMigratingSampleVMUntilTheStallTimeout`. `TestSingleStageReplacesAStoppedSampleVM` is expected to fail.
