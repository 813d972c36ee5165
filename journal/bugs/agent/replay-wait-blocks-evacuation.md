# A VM could not leave a host that had lost the store

**Found by** a tester (a model) of the handoff. After a rollback or an agent restart on such a host, every attempt stayed in pre-copy.

**Cause.** The next pause waited for the replays, which could complete only on another host.

**Fix.** A disk that reports a stall ends that wait. A recovery that makes progress does not.

**Cost.** Repeated attempts can restart the replays of a disk whose requests take more than a second.

**Test.** `TestStallEndsTheWaitForReplays`.
