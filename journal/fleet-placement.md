# Placement for 5,000 store nodes

## Problem

600,000 disks of 64 segments took 25.6 GiB in the leader and 32 s to index, and 40 store Hellos took 20 s. A node would have had 37,500 links. Nothing moved to a new node, and each stop left 128 bytes per segment in etcd.

## What a group is

| Option | Result |
|---|---|
| One configuration and one Paxos per group | Not built. A shared token breaks the rule that only a founding member may vote with no data, and a promotion would wait for the largest segment. The membership model would no longer apply. |
| Compact state per replica, with full Hellos | Not built: 21 million reports per failover. |
| A group only compresses records and reports | Chosen. Tokens, Paxos and learners are unchanged. |

The leader creates the old state machine for a segment when a report or a move needs it, and drops it once the group implies all of its state. The one new risk is a digest that matches wrongly, which needs a 64-bit collision. `disk recover` waits for pending listings, or it could miss a survivor.

A mutation that ignored digests survived 500 simulation seeds, twice: after a restore, a moved segment also appears under an unknown group key, which is listed anyway. The mutation was removed, and a core test covers an orphan and a newer version within a known group.

Gateways used to mirror every report for the next leader. Keeping mirrored digests current would have needed a message for each dropped replica, so the gateway asks the node for a new Hello instead.

With 1.2 million disks of six segments, the core alone now takes 1.7 GiB, indexes in 2.0 to 2.1 s, and applies 5,000 store Hellos in 0.7 to 1.0 s (`BenchmarkTakeover`, three runs at a load average of 20).

## The real code against the alternatives

`fleetbench -placement-only`, one seed, 63% fill, in virtual time. Only a copy's target is limited to the repair rate; the source column is computed, with half of the data from each survivor. Rebuilds include 5 minutes of detection. Rows with * ran as one cell of 500 nodes, and their probabilities are scaled to ten cells.

| | Most links | Sources | Busiest source, minutes | Node, worst of 3 | Rack | Two nodes share a segment | Three have all of one |
|---|---|---|---|---|---|---|---|
| **Cells, 100 groups per node** | 4,291 | 164 | 34 | 29 | 60 | 3.3% | 1 in 125,000 |
| No cells, 100 groups | 5,040 | 196 | 23 | 29 | 29 | 3.9% | 1 in 125,000 |
| Cells, 25 groups * | 3,885 | 48 | 63 | 39 | 73 | 1.0% | 1 in 500,000 |
| Cells, 400 groups * | 4,672 | 390 | 20 | 23 | 56 | 7.8% | 1 in 31,000 |
| Cells, no limit * | 4,843 | 480 | 19 | 18 | 56 | 9.6% | 1 in 3,000 |

Fill was between 59% and 67% in every row. The best alternative has no cells. It rebuilds a rack twice as fast, but exceeds 5,000 links with this mix of disks, and has no bound for larger ones. 25 groups miss the hour for some nodes.

Racks that span cells would rebuild as fast. Racks arrive one at a time, though, so that needs cells to split and half of the data to move. Not built.

## What went wrong on the way

- **Splitting a group whenever its target had a backlog.** After a rack's loss every target has one. The rebuild took 100 minutes and left 137 groups per node. With one group per target at a time: 59 minutes and 108 groups.
- **A stride proportional to the segment's size.** After 2,000 thin disks of 1 TiB on 40 machines, 100 small disks went to the same three nodes and filled them. Every segment now counts as at least 256 GiB. In the fleet benchmark that raised the most links from 3,580 to 3,875.
- **The rebalance skipped degraded segments**, which are all those of a full node.
- **The gateway counted the digests toward its 8 KiB limit** on a Hello, and refused a node with over 300 groups.
- **A new leader signed every changed configuration again** for its host: by arithmetic, three minutes in a fleet whose replicas have all moved. Hosts now report the updates that they have.

## Positions after a stop

Any later position of a node's log is as good a witness as the owner's, so the disk's record drops them once the nodes' records cover them. Keeping the highest position that any host had left was rejected, since one lying host could displace the evidence of other disks. The node sends its own tag instead. A position that a node never reported, as just before a crash, stays in the disk's record.

## The one full-size run

7a8992c, with 600,000 VMs and 7.1 million segments, on 22 cores of a machine with a load average of 55 to 120. An earlier attempt at a load of 150 lost its leader while the hosts connected.

| | Target | Result |
|---|---|---|
| Leader's memory: at first, and after every VM was restarted | 8 GiB | 3.9, 7.6 GiB |
| etcd, likewise | 2 GiB | 0.49, **2.10** GiB |
| From the leader's kill to an answer, with 3.8 s of indexing | 5 s | **5.6** s |
| The wave during a rack's rebuild | Finishes | **Halted** |

The leader also lost its term once during the restarts. The first leader had indexed in 1.9 s. The wave halted because a gateway deferred an idle host's Hello for up to 32 s behind a saturated leader, and 30 s of silence halts a wave. So the commands and the rebuild were not measured at this size. At a tenth (6c5e480, load 60) the wave and the rebuild finished, and the medians of `wave status`, `store list` and `disk list` were 57, 89 and 228 ms, the last for 1,000 rows.

These changes followed, and **none has been measured at full size**:

| Change | Evidence |
|---|---|
| A Hello is deferred for at most about 8 s, or 14 s for a store node | The halt |
| A disk's tokens are signed in parallel | Signatures were a third to a half of the time under the leader's lock |
| A stopped disk's positions are checked after 4 s, not every 100 ms | A fifth of that time, and extra saves of store records |
| A node's position has a small record of its own | An estimated quarter of etcd's history |
| Garbage is limited to 2 GiB | 2.5 GiB of live heap took 5.3 GiB |

The next run, on an idle machine with 60 GB, is `make bench-fleet FLEET_FLAGS='-steps restart,rack,failover,queries'`. Indexing is still on a failover's path; followers that keep the indexes current would remove it.
