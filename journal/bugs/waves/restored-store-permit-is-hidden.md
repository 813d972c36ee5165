# A store node with a permit was called "in maintenance"

**Found by** the model tester of the operator's tools. After a restore, the permit of a store node without a host blocked its peers. No list showed it, and `store maintenance --end` changed nothing.

**Cause.** Every node that counted as down was described as in maintenance.

**Fix.** The refusal and `store list` say that its machine may reboot, and name the command that ends that.

**Test.** `TestPermitOfAStoreNodeWithoutAHostIsShownAfterARestore`.
