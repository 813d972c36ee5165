# An import that 58714f6 ended stayed incomplete

## How it showed

A tester (a model) of the upgrade failed over to 58714f6 during an import. The import succeeded, and after the upgrade its VM could not start.

## Cause

The new leader marked the disk as incomplete, and the old one ignored the request that clears the mark.

## Fix

The client sends that request to no such leader, and an import is refused until no controller has 58714f6.

## Cost

No import during that part of an upgrade.

## Test

`TestOptionThatTheLeaderWouldIgnoreIsRefused`, `TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore` in `internal/controller/core`, and `TestRequestThatAnEarlierControllerWouldIgnoreWaitsForItsUpgrade` in `test/upgrade`.
