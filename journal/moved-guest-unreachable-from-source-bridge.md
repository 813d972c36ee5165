# A migrated guest is unreachable from its former host while that host's agent is down

**Found by** a tester (a model) of the guests. A client on the source's bridge had no reply until the agent returned.

**Cause.** The agent pins the guest's address to its tap with a static entry in the bridge, and only that process removes it.

**Fix.** None yet, and none was tried. An entry on a port that only the agent holds open would end with the process.

**Test.** `TestBridgeEntryOfAMovedGuestEndsWithTheSourceAgent` is expected to fail.
