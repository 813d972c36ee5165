# `disk adopt` stranded a segment whose nodes were down

**Found by** a tester (a model) of the operator's tools. The segment never got a quorum, and `disk list` blamed nodes that never had it.

**Cause.** The segment had version 0. The leader asks for a newer configuration by sending its own, and nodes refuse a token with that version.

**Fix.** For version 0 it asks for a description instead. Until then the problem says that no node with the segment has connected, and `store remove` refuses disconnected nodes.

**Test.** `TestAdoptedDiskFindsASegmentWhoseNodesReturnLater`.
