# A controller whose records were given up led beside the real leader

**Found** in the logs of [late-nodes-hide-controller-rollback](late-nodes-hide-controller-rollback.md), and traced here.

**How it showed.** A rolled-back and a lagging controller started with `--accept-old-records`. When the intact one returned, it led with its own records while another led too. Earlier runs had panics with `need non-empty snapshot`.

**Cause.** Raft never overwrites a committed entry. The returning member answers an earlier entry with its commit index, and the leader takes that as a match. Within the leader's log, the two databases then differ for good. Beyond it, the leader has no entry to send, which explains the panic.

**Fix.** A starting member names its last committed entry, with a checksum, since a rolled-back member can repeat a term. If a peer that has a leader lacks it, the member does not start, and names the directory to move away. It deletes nothing.

**Not covered.** A member that was only paused or cut off during the override, and an entry that the peer's log no longer has. The runbook says to stop a controller that is given up, and to empty its directory.

**Cost.** The peer reads its log once per request of a starting member. A peer of 0.4.0 checks nothing.

**Test.** `TestRolledBackAndLaggingControllersWaitForTheIntactOne/is_given_up`.
