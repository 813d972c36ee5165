# Simulating changes of membership

## Problem

The simulation lost a replica only while all three members voted, and removed one node at a time. A late Hello, a missing mount and
a loss during a removal each made a disk unreadable on real processes, and it drew none of them.

## Choices

- Only the loss of data is limited, to one node between two settled states, and it may come at any step of a move. Each proposal and
  each new configuration can trigger a further fault.
- A destroyed node stays down until the guest has read its disk without it. A node that always returns hides a wait for it.
- Three invariants read the nodes' state: one configuration per version, completed writes and fences on two voters, and no
  acceptance below a promise. A guest sees such a breach only after further faults. They fired first for five older mutations too, so
  the test turns them off where it expects a wrong read.
- Half of the seeds draw no fault of membership. With them in every seed a handoff cost 2.7 ms of CPU time instead of 1.2; now 1.8.

## Random faults missed eight of 24 new rules

None of these was detected in 400 seeds. The last column counts the seeds that detect it with only that fault drawn.

| Removed rule | Why it was missed | Fault that was added | Seeds |
|---|---|---|---|
| Paxos; adopting the accepted value | Hosts and peers spread a new version within milliseconds, so a restored leader always learned it | Restore at the first delivery, and isolate its receiver | 10 of 10 each |
| The owner's positions; a copy's wait for them | Peers witness a position within one tick | Cut the node off from its peers and the controller before the writes | 10 of 75; 10 of 295 |
| The seal filters a copy; gaps in the chain of seals | New writes hid the void one | Strand a write, move, cold-start, and then only read | 10 of 86; 10 of 38 |
| Promises | A wrong choice needs three leaders in a row | None: the invariant restates the rule | 10 of 27 |
| The learner as a witness | A restarted source also asks the learner for its configuration, and reports positions to it anyway | None; only a scripted test detects it | |

## What failed

- A fault that injects further faults drew itself, and some seeds took 3 s. It now refuses while it lasts.
- `disk recover` first chose its survivor and then waited for catch-up. The controller meanwhile replaced nodes that had flapped.

## Found

`disk recover` failed for good after two wipes: an empty node reported the segment, which a peer had installed, but did not describe it.

Eight of the first 25,000 seeds ended with a chosen move that no live node knew as a configuration: etcd was restored, and the learner
that alone had the token was wiped. The cluster looked healthy, but the next election, perhaps for a dead voter, would have had to adopt
that move first. A leader now finishes an election as soon as a voter reports an accepted value.

## A false P3 violation after a promotion

At f547de5, seeds 210002879 and 220004392 reported that two replicas had accepted a write after a higher epoch's hold. In both, learner
D had replaced C in {A, B, C}, and the new owner held the disk on A and D. B and C still had the joint configuration, and accepted a
delayed write. The oracle took any two voters for a quorum, but C's slot also needs D, so B is only the third replica that the fence may
reach late. A scripted test shows that such a write is never acknowledged or read. To prevent the acceptance, a hold would have to
wait for B or for the removed C, which is often dead, so the product is unchanged. If the promotion precedes the hold, the oracle now
counts D instead of C. Calling `vdisk.IsQuorum` was rejected: it would also permit B and C after a hold in the joint configuration, and
the oracle would share that function's mutations.

## An inherited fence that the history omitted

At 8dca126, seeds 215005148 and 195002907 reported that two voters lacked the holder's fence. In both, two nodes in turn took a new
incarnation within one epoch, after lost metadata or a rollback, and rejoined with their old data. They had the fence, which stays with the
data. But a replica recorded its fence only when it rose, so the oracle, which tracks fences by incarnation, assumed zero. A replica now also
records its fence once it has durably joined as a new incarnation. The protocol and the invariant are unchanged. Tracking fences by node
name was rejected: it would credit a wiped node with the fence that it has lost.
