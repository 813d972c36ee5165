# A node was released although another's own firewall dropped its packets to an idle host

**Found by** a model that tested the core, from reading [the previous fix](one-way-cut-gets-permit.md). With an output rule or a blackhole route on one store node, the maintenance of a second was granted after 5 s, and the guest's next write stayed pending.

**Cause.** The node took a socket without unacknowledged data for one that had delivered everything at `Last_data_sent`. A segment that the local IP layer refuses stays unsent, and each attempt renews that time.

**Fix.** Unsent bytes count like unacknowledged ones.

**Cost.** None measured.

**Test.** `TestUnsentDataIsNoDelivery` in `internal/store/link`, with written-out socket statistics, since a real rule needs root. Both triggers were run on real processes.
