# A drain resumed a domain that was restored as paused

A model tester found it, in the part `libvirt`. The first attempt was refused, and the second moved a running guest.

**Cause.** After a failed attempt the agent resumed any domain with the reason `migration`, which libvirt also gives to such a restore.

**Fix.** It resumes only a domain that has had its lease. It now also resumes one that libvirt has left paused because the lease server was down, without an attempt.

**Cost.** None.

**Test.** `TestAMoveFollowsTheDomainsCurrentState` and `TestTheDisksStayConnectedThroughFaults`.
