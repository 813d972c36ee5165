# The promotion of a dead learner stalled a segment with two complete replicas

## How it showed

It was a known limit, which a tester (a model) reproduced by delaying the controller's messages. The learner and one voter died during the election,
the next election adopted the promotion, and the new version had one live voter.

## Cause

Paxos adopts every accepted value, also one that the same leader has proposed and never signed.

## Fix

A version exists only once it is signed, and a leader signs only after a quorum has accepted its own ballot. So a leader ignores the acceptances of
its own ballots that adopted nothing: it knows that it has not signed them, no lower ballot was chosen, and a higher one that was signed shows in every
quorum of promises. Merging the survivors automatically was rejected: once the promotion is signed, the two dead members may alone have a write.

## Cost

None. If the promotion was signed, or the leader has changed, two of three voters are lost, and the segment waits for `disk recover`.

## Test

`TestPromotionThatIsNotSignedIsDroppedWhenItsLearnerDies` in `internal/controller/core`, with the failure at each step of the election.
