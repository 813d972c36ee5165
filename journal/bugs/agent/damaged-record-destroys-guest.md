# A damaged record and a silent VMM made the agent kill the only copy

**Found by** a tester (a model) of the known faults. One flipped bit and a freeze of 10 s lost the VM.

**Cause.** A timeout decided that the guest did not run.

**Fix.** The copy is held, and asked again until its guest runs or its VMM exits. It gives no binding answer meanwhile. The VM shows as `stalled`, with the cause and the remedy. The controller ends the copy only on `vm stop --force`, or when another host runs the VM. Skipping a damaged entry that later ones replace was rejected: a damaged length can lead to a stale entry with a valid checksum.

**Test.** `TestSilentGuestWithADamagedRecordIsHeld`.
