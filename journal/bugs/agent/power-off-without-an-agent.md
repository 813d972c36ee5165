# A stand-in that powered off while no agent ran was shown as lost

**Found by** a test under the race detector. The agent had restarted during a `vm stop`.

**Cause.** Only the agent that had asked for the shutdown knew why the process ended.

**Fix.** The guest saves its power-off in the size of its lock file, which the next agent reads.

**Test.** `TestShutdownWaitsForPendingRequests`.
