# A controller that resumed from a pause let a rolled-back one vote

**Found by** a tester (a model) of the controllers' fixes. The two elected a leader within a second, without the later records.

**Cause.** [The wait](rolled-back-controller-votes.md) ended as soon as a peer named a leader, which a paused member does until its election timeout.

**Fix.** A peer reports a leader only after a linearizable read.

**Test.** `TestMemberWithoutAQuorumConfirmsNoLeader`.
