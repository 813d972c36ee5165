# A migration hid a cut between a host and a store node

**Found by** a tester (a model) of the core.

**Symptom.** For about 13 s after a migration or an agent restart, a voter that the host could not reach counted as healthy. `host drain` and
`store maintenance` released one of the other two, and its stop stalled the guest.

**Cause.** The host reported only links that were down, and a first dial takes 12 s to time out. The new session's first fence also cleared the previous session's report.

**Fix.** The host also reports a link whose first dial has lasted 2 s, from its first fence on. An empty mask no longer clears the report of an earlier epoch,
which expires instead. A segment thus stays degraded for up to 5 s after its VM has left a host with a cut.

A cut still goes unreported in the first 2 s of a dial if no earlier report covers them: only the destination has the cut, or the agent's restart outlasted the report.
To report every dial at once would degrade segments in migrations without a fault.

**Tests.** `TestHandoffKeepsTheReportOfAnUnreachableVoter` and `TestFirstFenceReportsOnlyAnOverdueDial`.

The fix changed the simulation's schedules, and none of 500 seeds then detected the mutation `drop-owner-witness`; before, the first was seed 313.
That search now also cuts the removed voter from its peers, and about one seed in five detects it.
