# A host without a grant blocked a VM

**Found by** a tester (a model) of the known limits. Repeated reports of a running copy kept a stopped VM from starting, and its disk from being exported.

**Cause.** Each new grant number restarted the wait for its proof, and an unproven copy counted as a user of the disks.

**Fix.** A host that the records do not bind to the VM causes one wait of 3 s and one survey in each session, and does not raise the counter. The reason names the host.

**Test.** `TestRepeatedClaimsWithoutAGrantDelayAVMOnlyOnce`.
