# Cells

**Problem.** A store node has a link to each host that uses one of its disks. With the target fleet's disks that is up to 4,280 hosts and 200 peers, and with only 4 TiB disks 11,500 hosts. The target is 5,000.

A node cannot have more hosts than may run its disks' VMs, so the roofline is the size of a cell. Only the chosen design was built.

| Option | Judgment |
|---|---|
| Cells that the operator names, as hard limits like pools | The simplest bound, but an unlabelled fleet has none, and a drain could fail beside free hosts. |
| Recorded cells in the order of joining | Growth moves no data. But a wave in the order of names empties one cell, the 4,001st host has a cell without store nodes, and two records change. |
| **A hash of the name, and a power of two of cells** | Chosen. No record or message changes, and every wave, pool and rack has an equal part in each cell. |

A VM's cell is in the first bits of its id. It is that of an existing disk, or else of the host that would be chosen anyway, so small pools need no rule. Disks have no cell of their own: a rebuild stays in the cell of the lost node.

**Splits.** After a split, or an upgrade of more than 4,000 hosts, half or more of the replicas are in the wrong cell. Moving them all would copy petabytes for nothing, since the target's nodes stay under 5,000 links by their replica count alone. So the leader counts the real links of one node per health check, only for nodes with more than 4,500 replicas, and moves just the excess. With 5,000 such nodes a round takes 42 minutes.

**What went wrong.** The first test of a wave failed because canaries ignored the cells: each proven host would have got a VM of any cell. Packing, which runs only when spreading finds no room, still ignores them.

**Cost.** The bound is a preference. A VM leaves a cell without room, and only its next move brings it back. The hash gives a cell 312 ± 17 store nodes and 2,500 ± 48 hosts, and disks follow the hosts, so the fullest cell is about a tenth fuller than the mean. Nothing balances the cells until a node reaches 75%. The segments that move after a split add copysets.

**Not built.** `store list` and `host list` do not show the cell. A node that is over the limit because VMs of its own cell run elsewhere gives up nothing.
