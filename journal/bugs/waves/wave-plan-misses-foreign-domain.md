# `wave plan` missed a plain libvirt domain

**Found by** the model tester of libvirt. The wave then waited for that domain.

**Cause.** The plan assumed that a wave removes every domain.

**Fix.** More domains than the host has libvirt VMs, or a failure to list them, is a blocker.

**Test.** `TestPlanNamesADomainWithoutDrainlessDisks`.
