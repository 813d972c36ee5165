# The agent could suspend a guest that had just woken

**Found by** a tester (a model) of the last fixes, by reading. It was not seen with a real guest, and was never released.

**Cause.** To [repeat a lost request](../agent/guest-request-at-the-stop.md), the agent read the sleep type and then wrote it back with the enable bit, also for a suspended guest. That guest could wake between the two commands.

**Fix.** It leaves a suspended guest alone. A guest would now have to both suspend and wake within two QMP round trips.

**Test.** `TestSuspendRequestIsNotRepeatedForASuspendedGuest`.
