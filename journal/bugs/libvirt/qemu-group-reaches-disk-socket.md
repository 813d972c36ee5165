# Any process of QEMU's group was served on a domain's disk socket

A model tester found it, in the part `leads`. It got a reply while QEMU was disconnected.

**Cause.** The back end did not check its peer.

**Fix.** The agent and the socket holder compare `SO_PEERCRED` with the domain's process, and close any other connection before they read it.

**Cost.** None.

**Test.** `TestTheDisksStayConnectedThroughFaults` and `TestOnlyTheDomainsProcessIsAPeer`.
