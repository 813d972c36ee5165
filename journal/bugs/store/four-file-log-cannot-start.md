# A log of four files on a full file system did not start

**Found by** the simulation, in one of about 57,000 seeds (8005286 at commit 6a2aeec). The start of a store node failed with "store disk is full".

**Cause.** A new log has four files until maintenance has created the rest of its reserve, and the file system filled up in between. With one file as the head and one as the
destination of compaction, two were free. The node's record of its boot needed a third if it did not fit in the head, because metadata must leave two.

**Fix.** That record may use the reserve, as the engine's own record of the boot does. No reserve has grown, so a log that a release has filled is not affected. A first start still needs
the reserve, and so does one [without a checkpoint after a loss](full-log-cannot-checkpoint-after-loss.md). Such a small log takes no guest's write until its file system has space.

**Test.** `TestFullLogOfFourFilesStarts` builds that log. It replaces the test of the seed, which no longer reached that state.
