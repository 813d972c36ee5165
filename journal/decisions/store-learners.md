# Learners on the store nodes

## Problem

Release 58714f6 replaced a member first and filled it afterwards. For the length of the copy the segment had two
voters. One more failure stalled it for 313 s, and a wipe together with a restart of the replaced node lost the disk
with two complete copies running. The retired source (retired-source.md) covered only one ordering of those faults.
Joint configurations replace both. This entry has the decisions that the design left to the nodes.

## An empty learner accepts a deposed host's write

A learner answers at once, so it has no fence yet. A deposed host gets the joint token from a rejection and its write
is stored. If the voters have pruned the seal that voids that epoch, the next watermark settles the write, and repair
spreads it. The exhaustive model has no seal chains, so it cannot show this.

| Option | Result |
|---|---|
| Prune only when all four members have the seal | Not enough: the pruning can precede the move by days. |
| Answer no host before one voter's state is durable | Safe, but one more phase and a round trip for every learner |
| Discard unsettled writes whose seal is missing from a newer chain, and copy again | Chosen |

The third also bounds the chain. It used to stop the disk at 4,096 seals with one node down. Dropping the oldest seals
would force the returning node to copy from both peers, and stall the segment if one of them had died. Its unsettled
writes are from the start of the chain, so the middle is dropped instead: after 4,097 resets it serves with one peer.
The same rule lets a suspected replica keep its unsettled writes when it rejoins, which `disk recover` needs.

## Which witnesses an acceptor waits for

The design made Paxos wait for the owner, as copies do. If all three nodes restart on new addresses, the owner cannot
reach them until a version with those addresses is chosen, which is a deadlock. Only the controller witnesses promises,
so an acceptor waits for the controller alone. An exhaustive search with such an acceptor (one rollback, one write, two
ballots, 38 million states) found no violation. It finds one if that replica also serves copies.

The first guess for an interrupted import was that it only forfeits its writes. The search refuted that in 12 steps: with
a rollback, two quorums read different data after the recovery. Such a disk must be rewritten before a VM uses it.

Copies wait for the owner without a timeout, but only under a controller that says it can release an ended owner.
Under a controller of the release, the disks of stopped VMs would never be repaired.

A source that is rolled back to before the joint version does not know its learner, so it cannot ask it. A restarted
replica therefore sends each peer a probe per segment, outside the transfer queue, and votes after the answers.

## Lost blocks

The release kept at most 1,024 lost versions in a segment's metadata, and a rebuild with more never ended. They are now
versions without a page in the engine. The first attempt stored one as soon as a source reported it corrupt, and skipped
the third voter if it was unreachable. One of 699 seeds with moves and corruption then lost a block whose intact copy
was on the leaving voter. Now they are stored when the copy ends, after up to 5 minutes of waiting for that voter.

## Telling that a voter is behind

| Option | Result |
|---|---|
| Digests differ | Always true under load, because of the writes in flight. Not built. |
| A catch-up stored something | Up to 5 s late, and also true for writes in flight. Kept only for earlier epochs. |
| A gap in the sequence numbers below the watermark | Chosen: a few comparisons per write, and no message |

Slow storage reorders writes, so a gap on an open connection counts only after 2 s. One catch-up from either peer ends
it, since a write that this voter lacks is on both.

## Mixed releases

The release ignores unknown token fields, so its `disk import` would count two of three under a joint version. Tokens
with a learner or a recovery grant have format 2, which it refuses. The rest keep their bytes.

The only old mechanism kept is the voter that copies before it answers, which shares the learner's code and is also the
state after a missing seal. The retired source is deleted. A wipe during a release controller's `store remove` therefore
stalls upgraded nodes until `disk recover`, with all data kept.
