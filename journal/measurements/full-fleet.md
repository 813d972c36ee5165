# The controllers with the real fleet's disks

40,000 hosts, 1.2 million disks with 7.1 million segments, and 5,000 store nodes, all simulated. Every VM's records are seeded as if it had been stopped once.

## Each change by itself

These are single runs of `BenchmarkTakeover`, the core alone, on 24 shared cores at a load average of 20 to 70.

| Change | Before | After |
|---|---|---|
| Indexing in parallel, with the collector paused | 10.3 s | 1.7 s |
| The plan for all hosts searches on a clone | The leader's lock is held for the whole plan, and 15 s end its term | 3.1 s with the lock, 9.2 s without |
| Disk records are compressed | 2,037 MiB of records | 1,324 MiB |

**Indexing.** The budget is 5 s less 1.5 s to detect the death and about 1 s for the first Hellos. The sequential load took 1.2 µs for each segment, nearly all in two cache misses: the map from its record to its group, and that group's list. The segments are now dealt to the processors by the address of their record, so each processor has a small map, and only the 260,000 groups are linked one by one. The longest sequential parts left are the VMs' registration, 0.8 s, and those groups, 0.6 s. Indexes that followers keep current would remove both, at the cost of a second way to apply every record.

**etcd.** The guess was that 2.0 GiB of records would fit 3 GiB. etcd reached its default quota of 2 GiB with 58% of them, since only two values of 1.7 KB fit a page. That run was lost: the benchmark's seeder had not set the controllers' quota, and retried until its timeout.

**Old configurations.** A new leader signed, for each host, every configuration that had ever changed. Reading the code found that, since the seeded segments all have version 1. In a fleet that has been rebalanced it would be 7.1 million signatures, or about three minutes under the lock. They are now limited to 4,000 a second. That case has only a test, and no run at the full size.
