# Two hosts with one bad patch verified each other

**Found by** a model tester of networks. Both were in a wrong VLAN, and the wave exited with 0.

**Cause.** Cordoned hosts filled the free slots for peers, and one complete path ended the check.

**Fix.** A peer is marked as cordoned. Such a peer neither ends a check nor proves `broken`, and vouches after a patch only if no other host has exchanged probes. A check that no peer answers is repeated, and then fails.

A healthy host then failed if every peer in service was cut off itself. So a peer that only an operator has cordoned, and that no drain or wave has released, vouches if no peer in service reaches another host.
The agents alone cannot decide that: one host in service and two in a wrong VLAN see the same probes as one cut-off host in service and two healthy ones.

**Cost.** Two fields. A host still fails if it reaches only hosts that may have its patch, since nothing then shows that it works.

That is `broken-peers-fail-a-patched-host`, and `TestHealthyPatchedHostPassesAlthoughOnlyHostsOfItsWaveWork` is expected to fail. Letting every cordoned peer vouch while no host in service reaches another was tried.
That test then passed, and `TestCordonedHostWithoutThePatchVouchesUnlessTheHostsInServiceReachEachOther` failed: its probes are those of two hosts that one patch has moved to a wrong VLAN. For peers with the patch no rule can tell the two apart.
A peer that still awaits its patch could vouch, but a host's list of peers is not renewed when one of them gets its permit. That was not built.

**Test.** `TestPatchedHostsThatReachOnlyEachOtherFailTheirChecks` and `TestHealthCheckWithoutAnAnswerIsNoPass`, and `TestCordonedHostWithoutThePatchVouchesUnlessTheHostsInServiceReachEachOther`.
