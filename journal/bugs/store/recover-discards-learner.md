# `disk recover` discarded a connected learner that had the latest writes

**Found by** a model that followed the testers' leads.

## How it showed

With three outdated complete replicas and a learner connected, the guest read older data after the recovery.

## Cause

The plan kept the first three replicas, complete ones first.

## Fix

A fourth replica is left out only if two others have all of its completed writes: they are voters of its configuration, or founding voters that have voted at least as long. A replica therefore stores the last version in which it voted. Otherwise, or if a learner of a later generation would be discarded, the command lists the replicas and asks for `--from`.

## Cost

`store_metadata` is version 5. A replica that was removed under 0.4.0 has no such version, so the operator must choose.

## Test

`TestRecoveryDiscardsOnlyReplicasWhoseWritesOthersHave` and `TestRecoveryLeavesALearnerOfALaterGenerationToTheOperator` in `internal/controller/core/segments`.

## What failed

Keeping one complete replica and the two latest can lose an older write that only another complete one has. The replicas' configurations alone proved nothing in the tester's case, because returning nodes learn the latest one from their peers.
