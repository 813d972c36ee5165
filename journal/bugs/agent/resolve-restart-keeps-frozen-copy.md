# `migration resolve --restart` left a frozen copy as the VM

**Found by** a tester (a model) of the handoff. It exited with 0 without a cold start, and the guest never ran.

**Cause.** The revocation made Commit final for a copy that had not stepped, which disarmed its timeout.

**Fix.** A revocation is refused until that timeout has passed. By then the copy is killed, or has stepped. The simulation then lost a VM to a revocation between that kill and the exit, so the refusal lasts for one more timeout.

**Test.** `TestRevocationLeavesAFrozenVMMToItsTimeout` and `TestRevocationWaitsForTheExitOfAnAbortedVMM`.
