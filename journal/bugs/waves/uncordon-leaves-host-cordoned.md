# `host uncordon` exited with 0 for a host that needed an approval

**Found by** the model tester of guards. The host had been drained, and got more memory.

**Cause.** The approval was checked only for a host without a cordon.

**Fix.** The command clears the cordon, and then fails for any host that lacks its approval.

**Test.** `TestUncordonOfAnUnapprovedHostFails`.
