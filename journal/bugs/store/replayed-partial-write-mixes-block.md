# A replayed partial write was merged into a later write

**Found by** a tester (a model) of the core. After a migration, reads returned one sector of a 512-byte write on top of a later whole-block write, and then the later write alone.

**Cause.** The later write was submitted as soon as the partial one was, so both could be in storage. The replay of the partial write read the block again, found the later write, and stored the mixture until that write's own replay landed.

**Fix.** A write that overlaps a pending partial write is submitted after that write has completed.

**Cost.** One more storage round trip for such a write. Requests that an earlier release has submitted can still meet the fault once, in their first replay.

**Test.** `TestReplayedPartialWriteIsNotMergedIntoALaterWrite`. `TestWholeWritesAreSubmittedAfterAnEarlierPartialWrite` required the faulty order, and now requires the new one.
