# Full UEFI variable stores made every leader lose its term

**Found by** a tester (a model) of the guards. Eight guests that changed a variable during an outage sufficed.

**Cause.** That of [ended VMs](ended-vms-stop-every-leader.md): one write for a whole Hello.

**Fix.** The same.

**Test.** `TestReportsOfOneHelloFitEtcdsRequests`.
