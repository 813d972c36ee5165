# A host is trusted for its capacity and its pool

**Found by** a reading of the docs (by a model). The holder of a host certificate can declare any capacity and pool, and so be given VMs and the grants of their disks.

**Open.** No fix was built, because none that was considered closes it. The certificate is the operator's decision that this host may run VMs, and a host that runs a VM must be able to write its disk. Keeping the values of the first Hello would stop an operator from changing a pool with a restart, and a new host can lie in that Hello. A signed VM definition would still leave the guest's memory to its source. Limits in the certificate would narrow the harm to one pool, and need new certificates for every host. [Security](../../details/security.md#what-a-host-can-misreport) lists the effects.
