# A resumed wave waited an hour for a stalled attempt

**Found by** a model that fixed the results of waves, and listed as a known issue. The destination ran the guest, and never reached its disks.

**Cause.** The open attempt kept its slot, and a slot counts as progress, so no stall timeout began.

**Fix.** In a wave with a policy, an attempt whose VM has stalled after its arrival has no slot. That stall has halted the wave already. A plain drain keeps the slot, which there limits how many VMs such a host gets.

**Cost.** None.

**Test.** `TestResumedWaveEndsAlthoughADestinationNeverReachesItsDisks`. `TestWaveResultUnderRandomOperations` now has the default timeout of an hour instead of 20 s.
