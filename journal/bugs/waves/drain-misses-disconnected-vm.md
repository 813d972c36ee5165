# A drain disconnected every VM, and exited with 0

**Found by** the model tester of networks. The destination's network program failed its check.

**Cause.** Only waves with a policy looked at stalled and disconnected VMs.

**Fix.** A drain records them too. One that is still harmed at the end is a problem, and the host of a disconnected one gets no further VM with a NIC from that drain.

**Cost.** The drain stops with an error if no other host can take its VMs.

**The last VM.** Its new host first checks its NICs about 1.5 s after the move, when the drain had ended. A copy now reports that this check is pending, and the drain waits for it, also after a failover. A fixed delay was rejected, because an operator's program may take 20 s.
That costs such a drain about 1.5 s, and two more reports per move. An agent of 0.4.0 reports no pending check, and is not waited for. A disk stall needs no such wait: an attempt is open until its destination holds the disks. A fault that begins after both proofs is not the drain's.

**Test.** `TestDrainStopsUsingAHostThatHasDisconnectedAVM`, `TestDrainEndsOnlyWithTheFirstCheckOfAMovedVMsNetwork` and `TestFirstCheckOfAGuestIsReportedAlsoWithoutAFault`.
