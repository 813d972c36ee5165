# `host confirm-down` accepts a host whose agent is silent (open)

**Found by** the list of admitted faults (a model). An agent is frozen or dead, or reaches neither a controller nor a store node, while its guests run. The operator's false confirmation is accepted, and `vm start` boots a second copy. The old one completes no more writes, and is stopped once its agent works.

**Cause.** No message distinguishes such a host from one without power.

**Why it is open.** Only a lease that stops guests could exclude it, and every partition would then stop VMs. [The check of the store nodes](k9-confirm-down-of-running-host.md) refuses the hosts that still send requests.

**Test.** `TestFrozenHostIsNotConfirmedDown` is expected to fail.
