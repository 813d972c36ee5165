# A retry deadlocked a wave over shared machines

**Found by** the model tester of waves. A healthy host failed at the stall timeout.

**Cause.** The retried host kept its permit, and waited for the slot of a host that waited for that permit.

**Fix.** If all admitted hosts wait for a quorum, an empty queued host with a permit is admitted beyond the limits. Admitting every such host first was rejected, since drained hosts would then skip the stages.

**Test.** `TestRetriedHostWithAPermitIsAdmittedBeyondTheLimit`.
