# Two damaged pages discarded an acknowledged commit

**Found by** a tester (a model) of the store. [last-commit.md](../../decisions/last-commit.md) had listed it as a limit.

**Symptom.** A write completed on two nodes, which lost power together with the host. One 8 KiB region of the first node
was zeroed: the write's data page and the parity page after it. The block then read as old data, with no segment degraded.

**Cause.** A commit of one block was acknowledged after one sync, protected only by its parity page. With two pages damaged,
recovery took it for a torn write and dropped it without recording a loss, so the node kept its vote.

**Fix.** Every commit is confirmed in the superblock before it is acknowledged. The parity of a small commit still
covers its data, and recovery still restores one damaged page of it. No format changed.

**Cost.** A second sync for a lone write. `BenchmarkStorePath/write-4KiB-depth1`, three daemons on one ext4 virtual disk of a
loaded machine, two alternating runs: the median rose from 0.80 and 0.94 ms to 1.56 and 1.54 ms. Larger commits paid it already.

**What failed.** Confirming alone made a single damaged data page a corrupt block, since recovery verified only unconfirmed commits.

**Test.** `TestDamageToASmallLastCommitIsNeverSilent`.
