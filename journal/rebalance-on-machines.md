# A wave during a rebalance, on 60 store machines

The figures are in `docs/development/separate-machines.md`. These are all five runs, on one set of machines.

| Run | Result |
|---|---|
| 1 | Never reached the wave. Three store nodes filled up while 37 were at 4%. |
| 2, after the fix below, with one round | Valid, pause p99 26 ms, but the wave ended after 15 GiB of the rebalance. |
| 3 to 5, with two rounds | Valid, pause p99 22, 26 and 19 ms, 27 to 33 GiB. |

**Small disks after large ones all went to three nodes.** Placement charged a node by the size of each segment. After 2,000 disks of 1 TiB the nodes
were up to 256 GiB apart in the order, so the next 400 segments of 80 MiB went to the first three. The rehearsal had four nodes in service, where
that cannot show. A node is now charged for a small segment as for a large one.

**The full nodes stayed full for five minutes.** Each gave up one replica at a time, and the rebalance took none, because every segment of a full node
counts as degraded. The rebalance now takes from full nodes too. That came after these runs.

The data to rebalance is on 100 further guests with prefilled disks, because the checker must know every block, and a 1 TiB disk cannot be prefilled.
The new nodes are connected from the start and only out of service, since the benchmark cannot add a machine to a running cluster.

The rebalance moved about 20 MiB/s to each new node, far below `--repair-rate`. The cause was not profiled. Most of the replicas that can move are nearly empty, and each move takes
two rounds of Paxos, four at a time per node.
