# The periodic catch-up keeps a slow store node slow

**Found by** `TestOverloadEndsAfterItsCause`, in the simulated store. It was not reproduced on real processes.

**Symptom.** With the nodes' CPUs 80% used by writes, a scan of 4 s left a mean latency of 300 to 600 ms, against 4 ms before, for over 10 s. 7 of 12 seeds failed.

**Cause.** Every 5 s a replica compares a changed segment with both peers, and pulls what differs. That includes the writes that wait in its own queue, and those that settle
while its requests wait in the peer's. With queues of 1 s, these copies added a third to the load, which had a fifth to spare.

**Fix.** A replica that is not behind, and has its owner's connection, ends such a catch-up after the first comparison if writes are still on their way,
or if the segment is changing and the comparison took 100 ms. It tries again each second, and proceeds after 15 times.

**What failed.** Postponing only for writes on their way changed nothing in those seeds. The watermark in a request is as old as the queue, so the replica seemed complete.

**Cost.** A difference that no sequence number shows is repaired up to 15 s later on a busy segment. A missed write still makes the replica behind after 2 s, which ends the postponement.

**Test.** `TestSlowReplicaCopiesNoWriteThatIsOnItsWay`, and the case with busy CPUs of `TestOverloadEndsOnSeedsThatOnceFailed`.
