# Flat memory over a long wave

**Problem.** Over the 45,045 handoffs of `scenarios/wave.yaml`, the three controllers' anonymous memory peaked at 238, 334, 433 and 508 MiB by quarter. Their files grew from 408 to 476 MiB, and the store nodes' memory from 3,507 to 3,894 MiB. The requirement is that all of these stay flat.

## How it was measured

Both setups ran on 8 cores of a machine that other work overloaded, with etcd on tmpfs. That disturbs the times below, not the sizes.

- **Fast:** the benchmark with 60 real guests of 2 MiB, 6 hosts, 3 store nodes, 3 controllers and 30 ms of storage latency, at 110 to 150 handoffs a second. Every daemon wrote a heap profile each 20 s. One run of each version.
- **Paced:** 3 real controllers with 14 simulated hosts, and the wave's 210 VMs, 215 rounds and 3.8 s a round. Three concurrent runs of each version.

## Causes in the controller

| Cause | Size in each controller | Where it would have ended |
|---|---|---|
| Decoded attempts, in the leader's core and in each follower's cache | 750 bytes per attempt | 100,000 attempts |
| etcd's index: one key per attempt | 240 bytes per attempt | 100,000 attempts |
| etcd's last 5,000 log entries in memory | 9 MiB in the fast run, an estimated 25 MiB in the paced one | About 35,000 attempts in the paced run |
| etcd's write-ahead log | Preallocated segments of 64 MB | Six segments |
| Superseded timers of `--attempt-timeout` | 0.2 MiB after 31,000 attempts, in the leader | One hour |

The collector doubles each heap figure. Metric labels and goroutines did not grow. The benchmark lifted `--migration-history`, which was suspected and changed nothing: the default is above 45,000.

## Options

| Paced, summed over three controllers | Memory, MiB: peak by quarter | Files, MiB |
|---|---|---|
| Before | 220–231, 345–358, 460–497, 525–576 | 398, 414, 434–435, 451–452 |
| Archives and a short write-ahead log | 185–194, 262–273, 324–338, 334–353 | 84, 96–97, 98–99, 100 |
| Also 1,000 log entries in memory | 184–185, 189–190, 195–198, 199–205 | 84, 96–97, 98, 99–102 |

- **A smaller `--migration-history`.** Not built: `wave report` would omit most of a wave.
- **Encoded or compressed attempts in memory.** Not built. An attempt has an estimated 80 bytes of random ids and times, and one record per attempt would keep etcd's 240 bytes.
- **Archives in etcd, read on demand.** Chosen. 256 attempts share two keys, an index and a compressed content, and only the index is cached. The core stays free of I/O: a query selects archives under the leader's mutex, and reads them after its commit. Only attempts that can no longer change are archived, so no decision needs more than their ids. The index has hashes of the filterable values, or `migration list --vm` would decode the whole history.
- **A shorter log in memory.** The archives were expected to be enough, and the fast run agreed: its live heap levelled off, because its entries are small. The paced run still grew by 155 MiB. The log's limit is a count, an entry is a whole batch, and bursts make few, large batches. With 1,000 entries, a follower that is about 10 s behind during a wave needs a copy of the database, which has 51 MiB at 4,000 hosts. So a member that starts with more than 48 MiB keeps 5,000. etcd cannot change the limit while it runs.
- **A shorter retention of revisions.** Not built. A backup and a follower's load each read one revision, and need the two minutes in a large fleet. So memory and files rise for the first four minutes of any load, which is all that the fast run shows: 129, 140, 169 and 181 MiB over 25,770 handoffs, against 177, 228, 284 and 346 MiB over 31,170 before.

The last quarter is still 8 to 11% above the first, which ends before the first compaction. In a run at 2.4 s a round, the three live heaps grew from 64 to 70 MiB over 21,000 attempts after that compaction. Of that, 3.4 MiB were larger batches in the same 1,000 log entries, 1.1 MiB were etcd's revision lists, and 0.7 MiB were the archives' indexes and the drains' records. Only that last part follows the attempts, at about 12 bytes each per controller. The archives also add to etcd's file, up to `--migration-history`.

## Costs

| With 45,150 attempts, nine calls each | Before | After |
|---|---|---|
| Listing all of them | 0.8 to 1.7 s | 0.9 to 1.4 s |
| The oldest one by id | 0.5 to 6 ms | 2 to 12 ms, once 66 ms |
| The latest 1,000 | 5 to 42 ms | 6 to 16 ms, once 94 ms |
| One drain's 210 | 6 to 56 ms | 4 to 19 ms |
| All of one VM that is in every archive, the worst case | 8 to 47 ms | 137 to 424 ms |

The records are now format version 2. Three controllers were upgraded from the previous program one at a time, the leader last, with drains between the steps, and listed their 3,360 earlier attempts unchanged. The [metrics](../decisions/metrics.md) could no longer scan the history.

## Hosts and store nodes

Both had one cause that followed the handoffs. Each store connection kept its last 2,048 contexts, each with a grant and a configuration, on both sides. In the fast run they reached 29 MiB in the three store nodes and 11 MiB in the six hosts. An attachment now retires its contexts and the encoder reuses their slots, which leaves 0.8 and 0.3 MiB. Evicting idle contexts instead was rejected, since it would resend those of cold segments on the I/O path.

| Fast, summed over the role | Before, MiB | After, MiB |
|---|---|---|
| Hosts | 174, 191, 192, 195 | 163, 164, 163, 164 |
| Store nodes | 130, 178, 190, 197 | 106, 119, 124, 122 |

The rest is bounded and was left. A store node's cache of verified grants is emptied at 16,384 entries, about 5 MiB. Its buffer pools and queues keep the size of their largest burst. Its descriptors are log files: in the long wave 744 more of them came with 5,952 MiB more files, 8 MiB each, and in the fast run, whose small disks fill at once, they stay at 135.

## A single controller

A report of growth from 9 to 40 MiB over 6,850 migrations fits the causes above. In one run of 9,530 migrations in 560 s, with 16 stand-in guests on two hosts, the peaks by quarter were 34, 37, 42 and 42 MiB. No heap profile was taken.
