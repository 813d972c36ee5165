# The HTML report of a wave that lost a VM was green

**Found by** the model tester of guards. The command exited with 1.

**Cause.** The report had its own rule for success.

**Fix.** It uses [one list of problems](../../decisions/wave-result.md), and has the lost VMs among its figures.

**Test.** `TestWavePageFailsWithItsCommand`.
