# A node was refused for 10 s after its clock stepped back

**Found by** the [fault run on separate machines](../../measurements/separate-machines.md).

**Cause.** Only its wall clock ordered a node's streams, so the leader took a new stream for a delayed one.

**Fix.** The refusal names the stamp that the leader has, and the node opens a stream with a higher one.

**Test.** `TestRestartedNodeReplacesAStreamFromBeforeItsClockSteppedBack`.
