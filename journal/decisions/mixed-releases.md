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

## Refusing 0.3.0

Release 0.5.0 keeps no code for a running node of 0.3.0. The features of 0.4.0 are *required*: a leader enables them at the start of its term, whatever the records say of the nodes.
Waiting for the refused nodes would have kept every branch for format 3 alive. Their records are still written, since a leader of 0.4.0 waits for them.

| Pair | Refusal |
|---|---|
| An old host or store node, and a new leader | The leader names the upgrade, also in `cluster status`. |
| An old controller, after a new one has led | It exits, since the records have format 4. |
| A new controller, and an old leader | Its gateway does not link, and logs the upgrade. |
| A new host or store node, and an old controller | It ends its stream at a position without a term id, and logs the upgrade. Unused records have no position, and nothing to harm. |
| Two hosts, or a host and a store node | They have no common protocol version. |

What 0.3.0 has stored still loads: permits of format 3, stop marks, assignments without settings, runtime directories, and guests without a disk of UEFI variables.
Four capability flags stay, because 0.4.0 reads them: `takes_position_reports`, `takes_steady_segments`, `can_report_qemu_support` and `can_witness`.

The first version also took `fence-tasks` for a feature of 0.4.0, which a test of the required features caught.
