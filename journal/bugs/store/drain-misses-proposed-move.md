# A drain or `store maintenance` released the target of a proposed move

**Found by** a tester of replication (a model), as `maintenance-misses-proposed-move`, and a model that followed the testers' leads.

## How it showed

Two voters of one segment ended up safe to stop, and stopping them stalled the guest.

## Cause

The check of an outage covered only members. A target is none while its joint configuration is in its election.

## Fix

The check counts a proposed learner. A move whose target and a remaining voter may both stop, as after `--force` or a failover, is abandoned.

## Cost

None.

## Test

`TestTwoVotersNeverEndUpInMaintenanceThroughAMove` in `internal/controller/core/segments`, at each step of the election.
