# A restored leader dropped the UEFI variables of a VM that had moved

**Found by** a tester (a model) of the operator's tools. The VM ran on the right host after the restore, but its next boot after a power loss had the variables of the backup.

**Cause.** The leader kept only the variables that the recorded owner reported. The host's Hello came before the owner was corrected, and the host had no later change to report. The first report of a cold start had the same fault.

**Fix.** The leader saves the variables of the report that makes a host the owner.

**Test.** `TestCorrectedOwnerKeepsItsUEFIVariables`.
