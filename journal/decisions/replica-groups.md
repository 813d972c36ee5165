# The controller's side of changing a segment's members

## Problem

Three reproductions lost a disk whose data was intact, all through decisions of the controller:

- A Hello that arrived 4 s late showed an old position, and the controller retired two healthy nodes for good.
- Two nodes that ran for 2 s on empty directories retired their real data.
- `store remove` replaced a member before its successor had copied. One more killed node stopped I/O for 313 s, and one more wiped node lost the disk.

A restored controller also asked only the members in its record, so it never found a disk that had moved since.

## Late messages

| Option | Result |
|---|---|
| Filter late Hellos in the relay | Done, but not enough: a node's abandoned stream can deliver one to a new leader, which has nothing to compare it with. |
| Send the remembered position, and let the node judge | Not built. The controller would have to distrust the node's reports until it answers. |
| Judge in the controller, and write nothing | Chosen. |

The verdict travels only on the stream of the Hello, so the late Hello of an ended process harms nobody. A random boot id separates a late Hello of the running process from a restored copy that has the same boot count. A node of the previous release has none. Its ambiguous Hello gets no verdict, and its peers decide.

The controller keeps the position of each former incarnation. A plain limit of 16 would let a node that restarts 17 times on an empty tmpfs push out its real one, so those that a configuration names are exempt.

## Paxos without a record

The acceptor's state is a field of the segment's report, not a reply. Gateways already mirror the latest reports and replay them to a new leader, so they needed no new logic. The cost is that a repeated report looks like a new promise, so a ballot ends in 32 random bits and no two terms share one. The value is opaque to the nodes, so one ballot can later decide for many segments.

## What went wrong on the way

- **A proposed move did not count as load.** With 12 replicas to rebuild, every group chose before any had a learner, and three of five nodes ended above 75% while the average was 69%. The proposal now reserves its slot, its space and its load.
- **Equal loads were ordered by name**, so six nodes formed two fixed triples, and a rebuild could use only the other triple. Ties are now broken by a hash of the name and the load. That alone did not fix the case above.
- **Evictions used up the node that was added for a removal.** With three nodes at 90% and a new one, a segment moved to the new node from a node that was to stay, and `store remove` then had no target. Letting a formerly overfull node refill to 92% fixed that. But real nodes stop at 92.8%, so a blocked removal now also asks one node to give up other replicas. Letting every node fill to 92% for a removal was rejected, because it would stall guests.
- **`disk recover` waited for wiped nodes.** A wiped node learns the configuration from its peer and reports it, but did not describe it. Simulated stores did not show this; real replica code did.

## Mixed releases

Until every node supports learners, a replacement is still made in one step. Doing so for a live voter needs the release's retired source to be safe, and that is deleted. So repair of dead and wiped nodes continues, and `store remove` of a running node is refused until the upgrade ends.

## Imports

Aborting an import when a heartbeat shows a full node is too late: one second fills a small node. An import therefore reserves its data first. The size without holes is free to compute but counts written zeros, so the image is read for the exact size only after a refusal.

## Confirming a recovery

A flag such as `--yes` would also confirm a different plan. If the survivor disconnects between the two commands, the plan becomes "every segment reads as zeros". The confirmation is therefore a digest of the plan that was shown.
