# A short rollback and a lost host lost a completed write

**Found by** a tester (a model) of the store. The documents had listed it as a limit.

**Symptom.** A write completed on A and B while C was down. The host, A and B lost power, and A returned without its last commit.
The VM started on A and C and read the old data. The recovery's seal then made B void the only copy.

**Cause.** Only the host knew A's position; peers and the controller lag by 200 ms or more. A and C were in exactly the state of a
run in which the write never happened and B is dead, so no protocol that starts without B can be right in both.

**Fix.** A restarted replica is *unverified*, and serves no host and no copy until an exact position has checked it or it has caught up
from both other voters. A host's positions are exact because it only ever stores those of verified replicas. The controller keeps the last
user's state apart from the merged one, with the last grant up to which it is complete, and sends older positions as evidence only.
`store abandon` ends the wait, and `vm show` names it. The wire format is unchanged: two flags share a bit that all versions ignore there.

**Cost.** After the loss of a host, a restart of one voter and the absence of another, the disk, its automatic restart and
the absent voter's replacement wait for that node or for the operator. That includes a power loss of everything from which one node does not return. No single
fault waits. A stopped disk's record has a second state, of 32 bytes plus 128 per segment.

**What failed.**

- Letting only the recovery ask all three is not enough. It rewrites no settled write, so later reads from A and C would still miss one.
- A catch-up compares settled versions first, and can miss a write that settles meanwhile. A verification uses the order of a copy.
- Three full nodes could not catch up from each other, with the space of a recovery either. They store the versions without data.
- A detected rollback of B would have blocked A and C, and so its own rebuild. B now answers that it has lost data. An empty directory does not.

**Tests.** `TestMembershipRules/drop-verification`, the others in `storetest/verification_test.go`, and
`TestLostVMWaitsForTheAbsentStoreUntilItIsAbandoned` with real processes. The simulation has the fault `short-rollback`, no longer
excludes the loss of the guest during a rollback, and must catch the mutation `drop-verification`.
