# A running owner cannot verify a new voter that has never answered it (open)

**Found by** seed 100001833 of the simulation at 8b16106f, and traced by a model. It was not tried on real processes.

**Symptom.** A replica was rebuilt and promoted while the host's requests to its node were delayed. Within 120 ms of the promotion, a second voter was destroyed and the new one lost power. The running guest stalled, and `vm show` advised `store abandon`. No operator's mistake is needed, and no write was lost.

**Cause.** The owner had no position of the new voter. A missing position proves that the replica has acknowledged nothing only under the disk's first grant, because a later owner may lack the state of an earlier one.

**Way on.** In the test, the return of the absent voter ends the stall. `store abandon` was not run on this case.

**Tried.** A build that accepts a missing position under every grant passes the seed. It also returns a stale block after a rollback, in the scenario of `TestLaterOwnerWithoutAPositionVerifiesNoRolledBackVoter`, so it was discarded.

**Not tried.** The owner could present a position without a boot for a member that joined after every earlier owner was fenced. That needs a proof of this order which survives handoffs and agent restarts, and no time was left for one.

**Test.** `TestOwnerVerifiesANewVoterThatHasNeverAnsweredIt` in `internal/store/storetest` is an expected failure. `TestOwnerVerifiesANewVoterThatHasAnsweredIt` is its control.
