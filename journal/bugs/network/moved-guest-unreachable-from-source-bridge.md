# A migrated guest was unreachable from its former host while that host's agent was down

**Found by** a tester (a model) of the guests. A client on the source's bridge had no reply until the agent returned.

**Cause.** The agent pinned the guest's address to its tap with a static entry in the bridge, and only that process removed it.

**Fix.** The entry is on a further tap, which only the agent holds open and which redirects to the guest's. The kernel deletes both with the process.

**Cost.** One more bridge port per NIC during a migration. A bridge with the spanning tree protocol would block it, and a guest's port with its own VLANs has other senders. There the address is no longer pinned, so frames that arrive after the announcement are lost. The VLAN case has not been run, because the test kernel has no VLAN filtering.

**Second fix.** A frozen agent kept the port, which was the known issue frozen-agent-keeps-bridge-entry. The kernel has no timeout for one entry, and a dynamic entry would last for the bridge's ageing time of 300 s. A separate process now holds the tap, and exits 2 s after the agent's last heartbeat. That costs one process per NIC during a migration. Local senders still lose their frames of those 2 s.

**Test.** `TestBridgeEntryOfAMovedGuestEndsWithTheSourceAgent`, `TestBridgeEntryOfAMovedGuestEndsWhileTheSourceAgentIsFrozen` and `TestIsolatedPortStaysIsolatedDuringAMigration`.
