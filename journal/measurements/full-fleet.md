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

## On real controllers

The [figures](published-fleet.md#figures) are of the third run. The bound of 768 MiB on a controller's garbage was not measured by itself.

- **The second run never connected its store nodes.** The simulator builds one Hello at a time, in 5 ms, so 5,000 exceeded the silence timeout and dialled again for ever. A run at a tenth cannot show that.
- **After five minutes 4,374 of them counted as dead**, the leader split nearly every shared group, and lost its term. A group without a quorum now stays shared.
- **`cluster status` is slow while features are off**, since it scans all nodes for each. That run's seeded nodes had none, and polling it took half of the leader's time. A rolling upgrade of 40,000 hosts would meet this. It is not fixed.

## Next

1. Run `make bench-fleet FLEET_FLAGS="-steps plan,rack,sustain"` to its end, which needs about 30 minutes on 32 idle cores. Set-up alone takes 4. The peak memory, etcd's growth, the list pages, the links and the ten minutes are unmeasured at this size. Both sizes will be near their limits: etcd grew by half in a run with 4,200 hosts.
2. Indexing takes 3.2 s in a real controller with 12 processors on a saturated machine, against 1.7 s alone. It needs about 2.
3. The store nodes' Hellos take over a minute after a failover. The rebuild waits for them, and the wave also completed few migrations meanwhile; whether that was its stage or the Hellos is not known.
4. The rebuild slowed from about 1,000 to 100 segments a second once the wave's largest stage began, with 30,000 left. Suspect the leader's lock, the 2,560 retries a second of blocked groups, and the one copyset at a time of each target. Signing is 30% of the leader's time, and it signs one configuration about eight times in a move.
5. Collection is a quarter of the controllers' CPU time, some of it on idle processors.

## The question for a machine of its own

Does the full fleet finish its wave, its rebuild and its ten minutes, and what does the leader wait for meanwhile? The run needs 32 cores for 30 minutes, and on a shared machine the simulated hosts miss their heartbeats. One machine of 32 cores and 64 GiB is the smallest that can answer.
