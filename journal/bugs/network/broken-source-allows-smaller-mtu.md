# A guest that left a broken bridge moved to a smaller MTU

**Found by** a model tester of networks. It lost its large frames.

**Cause.** A broken network had no MTU, in the agent and in the placement.

**Fix.** It keeps its last one, and after a restart of the agent the guest's tap gives it.

**Cost.** None.

**Test.** `TestGuestThatLeavesABrokenBridgeKeepsItsMTU` and `TestBrokenNetworkTakesNoGuestAndKeepsItsMTU`.
