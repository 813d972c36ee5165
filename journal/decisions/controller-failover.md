# Leadership, commits and failover

## Problem

A grant must be committed by the current leader before it is sent. At 40,000 hosts, scheduling must resume within 5 s of the leader's death, without reading 1.2 million records and without 40,000 TLS handshakes.

## Election

- **An etcd lease** was not built. Its lifetime is counted in whole seconds and starts again when etcd's own leader changes, which with embedded etcd is often the same failure. A guard on the lease also leaves two gaps: a transaction that timed out may apply after a later one, and the winner does not know whether its watch has caught up.
- **One key that every transaction compares and rewrites** closes both. A late transaction fails its compare, a retry recognizes its own value, and a successful takeover proves that the cache is complete. The cost is three empty transactions a second when idle, and one transaction in flight at a time.

One in flight did not limit the rate: with 2,000 instant handoffs open, a transaction carried 25 migrations and the drain ran at 124,000 a minute. etcd's default of 128 operations per transaction is summed along each path of nested transactions, so 60 groups of 64 fit an unmodified external etcd.

A stall of etcd does not cause a takeover, because the follower's claim queues behind the leader's renewal and then fails its compare. A stall of the leader's own process for 1.5 s does.

## Where the hosts connect

- **All to the leader** puts 40,000 heartbeats a second on one process, and makes every failover a reconnect storm.
- **A scheduler per shard** would need a transaction across shards for nearly every migration.
- **Gateways** were built. Each controller holds a share of the streams and a current Hello for each, and one leader decides.

A gateway might hold a dead stream of a host that has since reconnected elsewhere, and its Hello would then report the host's VMs as gone. So it replays a Hello only on the stream's next message, which costs up to 1 s, and the leader orders a node's streams by a stamp from the node.

## Figures

Single runs on a shared, fully loaded 32-core machine, with simulated hosts.

| | |
|---|---|
| 1,000 hosts: next API answer after SIGKILL | 1.7 s |
| 1,000 hosts: every host has reported | 2.7 s |
| 600,000 VMs: indexing the cache | 2.2 s (2.9 s at a load average of 340) |
| 600,000 VMs: all Hellos | 1.6 s |

The guess was that indexing would take 0.5 s. A third of it is cache misses in map probes. With 1.5 s of detection and 1 s for half the Hellos, the full fleet comes to about 5 s by arithmetic, with no margin, and it has not been run over sockets. The next steps are to build the disk and VM indexes in parallel, or to keep them current on the followers. [The followers now keep them](follower-indexes.md). The leader renews its term during the indexing, and the nodes' timeouts start after it.

## A controller that lost its disk

etcd refuses an empty member only if that member has published client URLs, and ours have no client port. It would have voted under its old identity with an empty log. Each member now publishes its controller's address there. An empty one asks every peer first: if all say that it never ran, it founds the cluster, and otherwise a peer replaces it. A silent peer blocks the founding, since it may be the only one with the data.

A rolled-back member cannot be told from a slow one until Raft panics on the leader's commit index. That panic now leaves a marker, and the next start rejoins as an empty member. A vote before the panic is not prevented. The records that it could lose are those that a restore from backup loses, and the replicas' grant registry covers the same case.
