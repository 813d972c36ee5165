# A completed restore hid a later loss of a VM

**Found by** a tester (a model) of the fix that added the state `unknown`. Long after a restore, a controller and a host lost power while an empty host was off. The VM was `unknown`, no count or alert had it, and `vm start-lost` started nothing and exited with 0.

**Cause.** The leader cleared the restore's mark of a running VM only in memory, so each later leader loaded it again. The counts and the command left the new state out.

**Fix.** The leader saves the cleared mark, for about 1,000 VMs a second. The count of lost VMs and `vm start-lost` include `unknown` ones, whose starts wait for every host that might run them.

**Test.** `TestCompletedRestoreHidesNoLaterLoss` and `TestStaleRecordStartsNoSecondCopy`.
