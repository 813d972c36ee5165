# Any host certificate can attract VMs

**Found by** a reading of the code (by a model). The known issue is `host-attracts-vms`.

**Cause.** Placement trusts the capacity, pool and failure domain in a host's Hello, and a VM's grants follow it.

**Open.** No fix was tried. One needs an inventory that the operator approves.

**Test.** `TestDeclaredCapacityOfANewHostAttractsNoVM`, which is expected to fail.
