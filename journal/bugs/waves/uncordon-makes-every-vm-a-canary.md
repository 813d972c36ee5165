# After an uncordon, every VM became a canary

**Found by** the model tester of waves. Twelve VMs moved to an unproven host.

**Cause.** Arrivals found the host's entry through a field that an uncordon clears, and that a second wave replaces.

**Fix.** A host lists its entries in the waves that have returned it to service.

**Test.** `TestUncordonedPatchedHostGetsOneCanary`.
