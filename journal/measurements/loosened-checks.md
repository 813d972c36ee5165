# Checks that were loosened for busy machines

**Found by** a reader (a model) of the tests.

| Check | Cause | Now |
|---|---|---|
| Tests on real processes raise the pause deadline, or accept rollbacks, so they cannot catch a regression of P5. | A busy machine misses any deadline. | `TestPauseKeepsItsPromiseWithTheDefaultDeadline` runs the agent's code on a virtual clock, over storage that takes 140 ms. No handoff may roll back or pause for over 3 ms, and a forced rollback must end within 100 ms. The default is one constant for both. It cannot catch work that only takes CPU time. |
| The package test accepted exit code 1 of its benchmark. | The same. | Its scenario has a long deadline, and the test requires exit code 0. |
| The metrics test skips its counters after a change of the leader. | A write that etcd applies just as a term ends is [not counted](../decisions/metrics.md). | `TestMetricsCountEachMigrationOnce` checks them without a condition, on one controller. |
| `TestUnresolvableMigrationIsExplainedAndResolved` failed once at a load of 250. | Its fault came over 500 ms late, and the repeated Commit overtook the one that the phase hook held. | The hook also holds the repetitions. The test is unchanged. |
| `TestStopAfterARestoreWaitsForTheHostsThatHaveNotReported` repeats its stop, with 5 s instead of 2 s. | A busy machine ends the command before the leader has its request. | `TestFirstStopAfterARestoreStaysRequestedPastItsTimeout` sends one stop of 2 s on a virtual clock, and bounds the time of its answer. |
| `TestFailedStartSupersedesOnlyTheHostsThatItPresumedDown` raises the grant number in its backup. | With a true backup the start waits for the unrecorded holder, so it cannot fail. | `TestStartAfterARestoreSupersedesNoHostThatTheRecordsLack` runs that history on unedited backups. |

The stalls of single benchmark runs that [qemu-downtime.md](qemu-downtime.md), [fleet-scale.md](fleet-scale.md) and [priority-inversion.md](../decisions/priority-inversion.md) record have no trace, and are still unexplained.
