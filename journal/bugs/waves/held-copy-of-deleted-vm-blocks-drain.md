# No command ended the held copy of a deleted VM

**Found by** a tester (a model) of the guests. A destination's record was damaged, and the VM was deleted before its agent returned. The host was never safe to reboot.

**Cause.** The fix that holds a copy with a damaged record ends it through the VM's record, and there was none.

**Fix.** `vm stop ID --force` ends the held copies of a VM without a record, and the drain names that command. Nothing ends them by itself, because after a restore such a copy can be a VM's only one.

**Test.** `TestHeldCopyOfAnUnknownVMEndsOnlyByAForcedStop`.
