# Any host certificate can attract VMs

**Found by** a reading of the code (by a model). The known issue is `host-attracts-vms`.

**Cause.** Placement trusts the capacity, pool and failure domain in a host's Hello, and a VM's grants follow it.

**Tried:** placement counted a host's memory and CPUs only up to those of the largest other host. The test then passed, but only by a tie. With one VM on the honest host, the new one got the VM again: an empty host needs no false capacity. The cap would also leave the memory of an honest, larger host unused, so it was dropped.

**Open.** A host [needs only its certificate](../../../docs/install.md) to join and take VMs. A compromised one can send exactly the Hello of an honest one, so any rule that refuses it refuses both. A fix needs a second source of the pool and capacity, such as an operator's approval, and every documented way to add a host would then stop working.

**Test.** `TestDeclaredCapacityOfANewHostAttractsNoVM`. It passes since hosts need an [approval](../../decisions/reboot-permits.md).
