# One empty store node hid a controller's lost records

**Found by** a tester (a model) of the controllers. The only controller and one of four store nodes returned empty. `vm list` succeeded without the running VM, while three store nodes were refused.

**Cause.** Any admitted store node outweighed all refusals, and the leader knew only those of its own gateway.

**Fix.** Every gateway reports its refusals, and the leader [counts the store nodes](../../../docs/internals/controller.md#witnessed-records) on each side. One refused node beside an admitted one still stops nothing, since its position may be wrong, but `cluster status` names it.

**Test.** `TestEmptyStoreHidesNoLostRecords`, `TestEvidenceOfMissingRecords`.
