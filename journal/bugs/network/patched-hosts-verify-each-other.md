# Two hosts with one bad patch verified each other

**Found by** a model tester of networks. Both were in a wrong VLAN, and the wave exited with 0.

**Cause.** Cordoned hosts filled the free slots for peers, and one complete path ended the check.

**Fix.** A peer is marked as cordoned. Such a peer neither ends a check nor proves `broken`, and vouches after a patch only if no other host has exchanged probes. A check that no peer answers is repeated, and then fails.

**Cost.** One field. A wave halts if every peer in service is cut off itself.

**Test.** `TestPatchedHostsThatReachOnlyEachOtherFailTheirChecks` and `TestHealthCheckWithoutAnAnswerIsNoPass`.
