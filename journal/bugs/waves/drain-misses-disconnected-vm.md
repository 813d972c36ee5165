# A drain disconnected every VM, and exited with 0

**Found by** the model tester of networks. The destination's network program failed its check.

**Cause.** Only waves with a policy looked at stalled and disconnected VMs.

**Fix.** A drain records them too. One that is still harmed at the end is a problem, and the host of a disconnected one gets no further VM with a NIC from that drain.

**Cost.** The drain stops with an error if no other host can take its VMs.

**Not fixed.** A fault that is reported only after the drain's end is not in its result.

**Test.** `TestDrainStopsUsingAHostThatHasDisconnectedAVM`.
