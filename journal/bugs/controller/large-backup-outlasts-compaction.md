# A large backup took quadratic time, and outlasted its revision

**Found by** a tester (a model) of large fleets. With 1.84 million records, `controller backup` failed after 150 s with "etcd does not have revision".

**Cause.** Each page was a range to the end of the prefix, and etcd visits every key of a range whatever the limit. A controller's start had the same pattern.

**Fix.** Both use `readPage`. A page ends at the shortest separator in its second half, and the next range has only the keys that share all but the last byte of that separator. The cursor is still a plain key, so a backup can continue under a leader of 0.4.0.

**Cost.** About 1.5 times as many requests. With 400,000 keys, each is visited 9 to 16 times instead of 200.

**Tests.** `TestBackupVisitsEachKeyABoundedNumberOfTimes` and `TestPagesHaveEachKeyOnce`.

**Rejected.** Holding compaction lets a stalled client fill etcd. Larger pages only change the constant.
