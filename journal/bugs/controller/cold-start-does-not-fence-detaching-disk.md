# A cold start did not fence a disk whose detachment was pending

**Found by** a model tester (part `leads`). After a false `host confirm-down`, the old boot's write to that disk was acknowledged and exported.

**Cause.** The disk left before the new grant.

**Fix.** It leaves a VM without a copy only if that copy's end is proven. Otherwise the next boot has it, and the detachment continues once that boot holds it. Cost: that guest sees the disk and gets a new unplug request.

**Test.** `TestColdStartFencesADetachingDiskBeforeItLeaves`.

The tester's script now stops in its setup, because `host confirm-down` is refused for a host that still reaches a store node. A copy that also cuts the host off from the other store nodes passes.
