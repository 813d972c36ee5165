# A rack without its uplink made healthy hosts `broken`

**Found by** a model tester of networks. A reachable guest could then move into that rack.

**Cause.** A host's peers were the next three names, so all could be in one rack. Those reached each other, which counted as proof against the host.

**Fix.** The peers are both neighbors by name and two hosts far from them, from other failure domains where there are any. The source of a move then has a better path than across the cut, which refuses it.

**Cost.** A third more probes. The rack itself stays `verified`: from inside, nothing tells which side of a cut has the router.

**Test.** `TestEveryHostKeepsAPeerOnEachSideOfACutOffRack`. It replaces the assertion that peers are the next names.
