# A wave of one stage succeeded although no VM had run on its patch

**Found by** the simulation of [stages](../../decisions/wave-stages.md).

**Cause.** Every VM had its destination before the first host returned, and a canary came only from a queued host.

**Fix.** Such a wave moves one VM back to its former host, and ends once that host is proven. It ends without a proof only if none of its hosts' [former VMs](single-stage-skips-canary.md) can return within the stall timeout.

**Cost.** One more migration, and one more health period.

**Not fixed.** A wave over one host, and the last of several stages, still have only the health check. A bad patch costs the canaries that reveal it. One proof can miss a patch that harms only some hosts, or harms them after the health period. A stage does not wait for its last tenth, or one host that does not boot would cost the patch timeout.

**Test.** `TestSingleStageEndsOnlyAfterAVMHasProvenItsPatch`.
