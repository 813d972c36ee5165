# Store nodes on btrfs exited at half of their capacity

**Found by** a tester (a model) of the specifications. Under overwrites, all three nodes exited with "no space left on device" at 51% to 65% of their capacity, and again at each start.

**Cause.** Garbage lets the log fill its file system, and the engine then overwrites its files. On a copy-on-write file system each overwrite needs space, and a failed write is fatal.

**Fix.** The log directory gets `No_COW`, which new files inherit. A file with data cannot get it, so a start removes the unused files without it, which makes room, and copies the three that are written next: the superblock, the head of the log and compaction's destination. The others are removed when they retire. A new log is refused where the attribute is unavailable (ZFS, bcachefs; recognized by type, not run). An overwrite of a shared extent that finds no space waits and logs the cause.

Copying the whole log at a start was rejected: it takes hours on a large node. The cost is btrfs's own checksums, which the engine's replace. A snapshot that holds all free space still stops the node's writes until it is deleted.

**Test.** `TestFullCopyOnWriteLogStartsAndConvertsItself` on a model, and `TestLogOnFullBtrfsIsOverwrittenInPlace` and `TestOverwriteOfSharedExtentWaitsForSpace` on btrfs, in `internal/store/engine`.
