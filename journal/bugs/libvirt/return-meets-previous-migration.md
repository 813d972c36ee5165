# A domain could not return to the host that it had just left

**Found by** a tester (a model) of the fixes, as a lead. The attempt failed with "domain is already active". A guest without a started disk showed it at its third migration in a row, with "another migration job is already running".

**Cause.** An attempt completes once the guest runs on its destination. The source's libvirt ends its job later, for a frozen source at its next poll for the process.

**Fix.** The agent repeats its call to libvirt for up to 3 s after those two refusals, which precede the start of a destination. It stops when its attempt ends, or goes on with another job.

**Cost.** A true conflict is reported 3 s later. A libvirtd with translated messages fails the attempt as before, and an operator's own `virsh migrate` gets libvirt's answer.

**Test.** `TestAGuestWithoutAStartedDiskReturnsAtOnce` and `TestOnlyARefusalForThePreviousMigrationIsRepeatedWithinItsAttempt`.
