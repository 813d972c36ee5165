# A wave took every patched host out of service, and exited with 0

**Found by** the model tester of waves. The patch raised the CPU count, so each host needed an approval.

**Cause.** The health check ignored approvals, and a host that could get no canary counted as proven.

**Fix.** Such a host stays in `checking` until `host approve` or its timeout. One with less memory than each of its former VMs fails. A done host that takes no VM at the end is a problem.

**Test.** `TestPatchedHostThatCanTakeNoVMIsNotDone`.
