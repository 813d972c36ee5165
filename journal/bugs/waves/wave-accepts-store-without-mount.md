# A wave accepted a store node without its file system

**Found by** a tester (a model) of the operator's tools. The host was `done`, and `wave start` exited with 0.

**Cause.** The health check required only that the store node was connected.

**Fix.** It also waits while the node lacks its mount, has a failing disk or is unreachable from its peers.

**Test.** `TestHostIsNotDoneWhileItsStoreNodeLacksItsMount`, for the mount.
