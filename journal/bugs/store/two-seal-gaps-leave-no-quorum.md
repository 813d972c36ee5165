# Two voters that both miss more than 256 seals leave no quorum (open)

**Found by** seed 82030060 of the simulation, whose nodes keep 2 seals instead of 512. A model tester traced it at 134730f5.

## How it showed

Two voters of a segment began to rebuild within milliseconds. Each waited for a copy from the other, and the guest's requests never completed.

## Cause

Both had unsettled zero ranges that the third voter had settled. Two recoveries then sealed only on that third voter, which removed the earlier seal from its chain.
Neither of the two could tell whether the removed seal voided its ranges, so each dropped them and gave up its vote.

With the chain of a real node, all of this must happen in order:

1. 256 recoveries, after none of which all three voters have the current seal.
2. A zero range that only one voter settles. A recovery would rewrite data, which delivers the inherited seals to a quorum.
3. More than 256 further recoveries that each collect from that voter and another, and whose seals reach only that voter.

It was not shown on real processes. The third voter keeps every completed write.

## Not fixed

A recovery could store the inherited seal on a quorum before it seals, so that only one voter can ever be more than one seal behind.
That changes the recovery's protocol and adds a round trip, and it was not built.

## Test

`TestTwoVotersThatMissMoreThanHalfOfAChainLeaveAQuorum` in `internal/store/storetest` is an expected failure. `TestTwoVotersMayMissHalfOfAChain` is its control.
