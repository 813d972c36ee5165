# A migration that completed after `migration resolve --restart` reported too short a pause

**Found by** a tester (a model) of clients' histories. The destination's agent froze with Commit in transit, the operator made the source discard its copy, and the destination ran the guest ten seconds later. The migration reported 2.8 s for a pause of 12.8 s.

**Cause.** The source's measurement ends at the discard. The controller extended it to the destination's first step only if the source's outcome was `completed`.

**Fix.** The destination's report of a first step extends the pause whatever that outcome is. The source's outcome and reason stay, since they say what the source did.

**Cost.** None.

**Test.** `TestReportedPauseIncludesAResumeAfterTheSourceHasAbandonedTheAttempt`.
