# An agent's restart turned a stall from before the wave into a halt

**Found by** the model tester of the fixes to waves. 0.4.0 does not have it. A wave evacuated a host whose uplink had failed earlier. The host's agent restarted, and the wave halted on its disconnected VM.

**Cause.** A new agent reports its VMs before it has inspected their taps, and one report without a stall counted as a recovery.

**Fix.** A VM that has stalled must work for 10 s before its next stall on a draining host counts as new.

**Cost.** A fault that returns within those 10 s halts the wave only if the VM has just moved or its host is patched.

**Test.** `TestStallFromBeforeAWaveHaltsItOnlyAfterARecovery`.
