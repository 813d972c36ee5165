# A full log that had lost its superblock could not start, or dropped intact commits

**Found by** a random damage test of the engine. With both copies of the superblock zeroed, about one in 500 heavily loaded full logs failed to open with "store disk is full". The test for that also showed logs that opened without intact segments, which the node then had to copy from its peers.

**Cause.** Replay starts at the oldest commit from which the files continue each other. That may lie in files that were free, which then counted as in use and left none. And where several files started with the same commit, the search examined one that had no later commit, and stopped before the checkpoint.

**Fix.** Files that start with the same commit are examined together. After the replay, the start moves to the latest checkpoint that it found complete. Moving it only to the checkpoint before the latest was tried first, and freed too little.

**Test.** `TestFullLogStartsWithoutSuperblock` in `internal/store/engine`.
