# A store node exited at its descriptor limit

**Found by** a tester (a model) of the store. With a limit of 128 and 100 idle connections, nodes reported intact blocks as corrupt and exited with "too many open files".

**Cause.** Nothing reserved descriptors for the log. It closed one file to open another, and an accepted connection took the descriptor in between.

**Fix.** Connections take at most half of the limit and handshakes an eighth. An open that finds no descriptor closes other idle files, and a write waits if there is none. Recovery, compaction, the scrub and the disk probe no longer take a lack of descriptors or memory for damage. The cost is that a node with few files refuses connections earlier than it did.

**Test.** `TestLogWorksWithoutFreeDescriptors`, `TestWriteWaitsForDescriptor` and `TestLackOfDescriptorsIsNoDamage` in `internal/store/engine`, and `TestConnectionsLeaveDescriptorsToLog` in `internal/store/server`.
