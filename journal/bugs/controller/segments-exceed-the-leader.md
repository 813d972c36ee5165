# A fleet's segments exceeded what a leader can hold

**Found by** a reading of the code (by a model). The figures for 40,000 hosts had one segment per disk, and a real disk of 40 GiB got 40.

**How it showed.** At a quarter of that fleet, with 6 million segments, `BenchmarkTakeover` took 7.2 GiB, 9.4 s to index and 5.4 s for `store list`, on an overloaded machine. A leader that is blocked for 15 s ends its term. The whole fleet was not run, for lack of memory.

**Cause.** A disk got a segment per store node, up to 64.

**Fix.** In a cluster with 250,000 segments, a new disk gets one per 64 GiB. That fleet then has 843,750 instead of 24 million, which also divides the positions that a stopped disk keeps in etcd. Both benchmarks split their disks as the leader does. [The manual](../../../docs/internals/controller.md) has the figures.

**Cost.** Such a disk is on fewer store nodes, and its replicas move in larger pieces. Existing disks keep their segments.

**Test.** `TestFleetHasFewSegmentsPerDisk`.
