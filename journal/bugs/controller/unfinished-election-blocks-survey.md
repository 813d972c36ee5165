# An unfinished election under a joint configuration kept a VM from starting

## How it showed

The simulation found it with a new fault mix. The controller failed after two voters had accepted a successor, and the next cold start waited for good.

## Cause

A survey does not count a voter that has accepted a successor. The controller finished such an election only if the segment had no learner, and this
learner's copy waited for the owner, which waited for the survey.

## Fix

The controller finishes the election whenever a voter reports an acceptance. If nothing was chosen, it proposes the same members again.

## Cost

In that last case a running copy starts again, and keeps its data.

## Test

`TestInterruptedElectionIsFinishedDuringAMove` in `internal/controller/core`.
