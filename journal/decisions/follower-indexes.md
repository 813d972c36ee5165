# Followers keep the leader's indexes

## Problem

At 40,000 hosts migrations resumed 5.7 s after the leader's death, [in one run](../measurements/full-fleet.md) without snapshots. The goal is 3 s.

| Part | Then | Limit |
|---|---|---|
| Detecting the death | 1.5 s | 1.5 s |
| Waiting for the witnesses, and indexing | 2.9 s, of 11 CPU-s | A round trip |
| Hellos, commits and the first handoff's commands | 1.2 s | About 0.4 s |

Seven snapshots per VM made the indexing six times as long: 1.52 s beside 0.26 s at 4,000 hosts.

## Options

| Option | Result |
|---|---|
| More parallel indexing | Two earlier rounds had gained nothing more. |
| Index during the 1.5 s of silence | Not built. Every follower would do it at each stall of the leader, and a core changes the records that it takes. |
| A whole core on each follower | Not built. Waves, attempts and hosts would need a second way to apply each record. |
| Index snapshots in the background | Not built. The first store node's report would wait for it under the lock. |
| Followers keep only containers: `core.Index` | Chosen. |

The index has the disks with their shared groups, copysets and stores' loads, the VMs, and the snapshots. It reads nothing that a restore marks.
A term without a follower's past builds it with the same `Put`. Only removal is new, and `coretest` now starts every term from an index of the previous term's records and the changes since.
What depends on hosts stays in the takeover. It runs in parallel for the VMs that only run, and in sequence for the others, so a takeover after a restore is slower.

## Figures

Single runs of `BenchmarkTakeover` at 40,000 hosts, the core alone, on 3 CPUs of a busy machine.

| | Before, no snapshots | After, seven per VM |
|---|---|---|
| Indexing | 2.37 s | 0.73 s, of 1.8 CPU-s |
| All hosts' Hellos | 3.9 s | 4.2 s |
| All store nodes' Hellos | 2.7 s | 3.6 s |

An alternating comparison on an idle machine gave no figure: its timeout of 75 s ended each run during the seeding.

On real controllers with 1,000 simulated hosts and 105,000 snapshots, all on 3 CPUs, a new leader answered after 1.6, 1.7 and 2.1 s, and the next pre-copies began after 3.6 and 3.1 s.
With the full fleet's records, at a load average of 80 to 190, the wait for the witnesses and the indexing together took 1.5 to 5.5 s in six terms, and an answer came 4.2 s after a kill.
With the records of 8,750 hosts and 4.2 million snapshots they took 0.2 and 0.3 s, and an answer came after 2.0 s.

## What stands in the way

**The 3 s are not shown.** No idle machine was available for 40,000 streams. By arithmetic, 1.8 CPU-s on 12 processors make the failover about 3.1 s. The benchmark now prints when the first attempt starts.

- **Hellos saturate the lock for about 4 s,** at 100 µs each, nearly all in cache misses. An attempt's messages wait behind about 600 Hellos in each gateway's queue and flow-control window, two or three times. That is computed, not measured. Next, pass only busy hosts and 2,000 others in a term's first second.
- **The wait for the witnesses precedes the indexing,** and the log has only their sum.
- **The health of segments** is unreported until each store node's Hello, which comes last. With snapshots each admission also brings its reports, about 66 CPU-s for the fleet. On the overloaded machine 3,400 store nodes took 65 s, while the simulator was still connecting some.
