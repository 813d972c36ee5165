# A stalled VM no longer named the path MTU

**Found by** a model tester of [the echo after a timeout](mtu-black-hole-gets-permit.md). With the packets over 8,000 bytes dropped between a host and its store nodes, 0.4.0's `vm list` said "check the path MTU". The new code called the nodes "unreachable", although they answered pings. Only the agent's log had the cause.

**Cause.** The stall's reason recognized such a path by its reconnects, and the link now stays down.

**Fix.** The link tells the client whether its latest attempt lost the echo.

**Cost.** None.

**Tests.** `TestEndpointLearnsOfALostEcho` in `internal/store/link`, and `TestStallNamesThePathMTUWhileEchoesAreLost` in `internal/store/client`.
