# Mixed releases and separate programs

## The problem

Release 58714f6 refuses every protocol version but its own, and its previous upgrade needed an order: hosts, store nodes,
then the leader last. A new leader raised the records' version at once, so the old controllers exited and the embedded etcd
could lose its quorum. With 45,000 nodes an upgrade takes hours and leaders change during it, so no order can be relied on.

## Features

| Option | Result |
|---|---|
| One cluster version, the minimum of all nodes | Simple, but one host that is down for repair would hold back every change, also those that concern only store nodes. |
| Ask the nodes of each segment or attempt every time | No state, but a node that returns with an old build would meet tokens that it misreads. |
| Named features with roles, enabled once and stored | Chosen. Enabling is one record, and a node that lacks one is refused at its Hello. |

Each node's features are in its record. Keeping them only in the leader's memory fails a simple case: after a failover, a
disconnected host would be unknown, and must then either block every feature or none.

The leader key keeps version 2 until the first Feature record is committed, in the same transaction. Every feature touches the
controllers, so an old controller never reads a record kind that it does not know.

Checking 40,000 hosts in every pass of the core would dominate it. The core remembers one blocking node per feature, and scans
again only when that one stops blocking.

## Programs

`drainless` executes the program of a role, so the documented commands and process ids stay as they were. A production daemon
that is given a fault flag executes the test build, after it has read its settings file, because `--history-directory` may be there.

The first version called exec from whichever thread ran the main goroutine. The test that kills a local cluster's supervisor then
failed: Linux clears the parent-death signal in a new thread, and exec keeps the calling thread's. The main goroutine now stays on the
main thread until no exec can follow.
