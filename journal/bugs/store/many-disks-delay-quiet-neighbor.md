# A VM with many busy disks delays the other VMs of its host

**Found by** a tester of the limits (a model).

**Symptom.** On a saturated store, a commit log beside a VM with 16 busy disks had a mean latency of 1,069 ms, against 46 ms on another host.

**Cause.** The host sends up to 1 MiB per disk on the primary connection (`classifyOperation`). A node stops reading a connection with 4 MiB waiting, so the quiet disk's requests wait in the socket, in arrival order.

A second cause showed only on real processes. A bulk connection that the node has stopped reading looks like one that has lost a packet, so the host repeated up to 1 MiB per disk and check on the primary connection.

**Fix.** Beyond 128 KiB, the sparse requests of a link's disks share a pool of 2 MiB, of which each may hold as much as is free. Repetitions have a budget per link: 1 MiB, refilled by one block per ten replies and by 250 KiB a second.

| Build | Mean of the commit log beside the busy VM, and on another host |
|---|---|
| Only the pool | 892 and 39 ms |
| The pool and the budget | 70 and 58 ms; 170 and 57 ms |
| Those, and the 128 KiB also while a disk has up to 512 KiB of bulk requests | 62 and 38 ms |

In the last run, 5% of that log's requests still took over 200 ms, and none of the other's. That was not traced. Two more runs had over 700 ms for both logs, on a busy shared machine.

The budget was not run alone. An equal division of 3 MiB among the busy disks was rejected on paper: the first disks of a burst take large shares before the others count, 7.6 MiB for 16 disks.

**Cost.** With several busy disks on one link, more of their requests are bulk. A single one keeps its 1 MiB.

**Open: `busy-disks-block-lagging-node`.** A write leaves the pool once two nodes have answered it, so nothing bounds what the third has unanswered. In the test, 16 disks put 11.5 MiB on that node's primary connection, which it stops reading at 4 MiB.
The host's quiet disks then depend on both other nodes, while those of other hosts can use any two. That would explain the 5%, but it is not proven to be their cause.
`TestBusyDisksDoNotFillThePrimaryConnectionOfALaggingNode` is expected to fail.

**Tests.** `TestBusyDisksDoNotFillThePrimaryConnectionAheadOfAQuietDisk`, `TestStoppedSessionsLeaveTheSparsePoolToOthers` and `TestConnectionThatStaysBlockedGetsFewRepetitions` in `internal/store/client`.
