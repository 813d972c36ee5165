# An earlier leader would call the source of a superseded attempt safe

**Found by** a reading of the code by a tester (a model). It was not run with that release.

**Cause.** Release 1396873 does not know `unfenced_sources`.

**Fix.** No attempt is superseded until every controller is upgraded. `requires_mark` has no such gate: refusing a stop is worse than the stop of that release, which stores no mark.

**Test.** `TestNoAttemptIsSupersededWhileAnEarlierControllerMayLead`.
