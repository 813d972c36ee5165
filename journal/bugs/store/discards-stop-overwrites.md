# Small discards filled the nodes

**Found by** a tester (a model) of the store. Discards of an empty 8 TiB disk in ranges of 128 MiB filled nodes of 200 MiB, and another VM's overwrites stopped.

**Cause.** A zero range that added at most one page to the checkpoints was exempt from the limit of 95%, however many there were. Partial ranges were not counted, and any range near stored data was exempt.

**Fix.** Above the limit, a range is admitted if it covers a stored block, or if a later one that frees more waits for it. Other small ranges are admitted until the index has grown by 1% of the capacity. Refusing all of them was rejected: on a node that is full for another reason, a trim would stop at its first empty range, before it frees anything. The allowance is counted in memory, so a restart renews it.

**Test.** `TestZeroRangesThatFreeNothingLeaveSpaceForOverwrites` in `internal/store/engine`.
