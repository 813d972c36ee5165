# A damaged record was reported as a restore of the controllers

**Found by** a tester (a model) of the clients. The VM stayed `lost` with a false reason, and neither `--auto-restart` nor `vm stop` worked.

**Cause.** The host reported nothing about the VM, which the leader takes for a migration that its records lack.

**Fix.** The host reports the damage, and the leader ends the VM with that reason.

**Test.** `TestDeadGuestWithADamagedRecordIsSimplyLost`.
