# Moves gave a healthy disk's quorum to nodes that its host could not reach

**Found by** a tester of replication (a model).

## How it showed

After a rebalance or `store remove`, the VM stalled for good.

## Cause

A promotion considered only the voters' links to the learner, and each configuration cleared the host's report of its links.

## Fix

A learner reports until an owner has reached it, and voters report during a move whether the owner runs. While it does, such a learner replaces no voter that still serves it, counts for no outage, and is abandoned after 30 s. The host's report is renumbered for each configuration.

## Cost

A move of an idle guest's segment away from a working node takes up to 10 s longer. Rebuilds do not wait. Nodes of 0.4.0 report neither field.

## Test

`TestHealthAndPermitsHaveEvidence` in `internal/testing/simulation`, and `TestLearnerThatTheHostDoesNotReachReplacesOnlyAVoterThatIsGone` in `internal/controller/core/segments`.

## Effect on another test

The mutation `drop-fence-copy` needs a promoted learner that no host has fenced, which the faults of `disturbed-copy` no longer produce within 500 seeds. Its search now draws removals and isolations, and requires the same violation.
