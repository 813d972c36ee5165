# A resumed wave waited an hour for a stalled attempt

**Found by** the seeded test of waves, which had to shorten `--attempt-timeout` for it. The destination ran the guest, and never reached its disks.

**Cause.** The open attempt kept its slot, and a slot counts as progress, so no stall timeout began.

**Fix.** In a wave with a policy, an attempt whose VM has stalled after its arrival has no slot. That stall has halted the wave already. A plain drain keeps the slot, which there limits how many VMs such a host gets.

**Cost.** None.

**Test.** `TestResumedWaveEndsAlthoughADestinationNeverReachesItsDisks`.
