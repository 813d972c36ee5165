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
| `TestDeletingSnapshotsUnblocksFullStore` repeats a command of its setup that is refused for space. | An import's unsettled writes count three times, so 16 MiB can make a node of 37 MiB report itself as full for 5 s. | Any other error still fails the test, and its assertions are unchanged. The refusal is [documented](../../docs/disks.md#limits-of-snapshots), and no test bounds it. |

The stalls of single benchmark runs that [qemu-downtime.md](qemu-downtime.md), [fleet-scale.md](fleet-scale.md) and [priority-inversion.md](../decisions/priority-inversion.md) record have no trace, and are still unexplained.

## Test names that are gone since e5a5bb6

At 7c01e372, 86 of the release's test names no longer exist. A reader (a model) that moved none of them traced each to the commit that removed it, and compared it with its successor.
Shared helpers, and tests that kept their names, were not part of this comparison.

| Result | Count | Tests |
|---|---|---|
| Renamed, and as strict | 22 | Five `…CostsARollback` are `…CausesRollback`. Eight about a host's new name are in `core/machine`, where several hosts with one machine id now need an approval. Nine others; of those, the rolling upgrade starts at e5a5bb6, and a drain's exact write count is 15 instead of 11. |
| An expected failure that now asserts the fix or the refusal | 9 | A NIC's reset in pre-copy, two about TCG, two about a restore that lacks a release, a removed host's patch, an added controller, foreign store nodes, and many queues. The last uses another guest, and accepts a missed pause deadline. |
| An expected failure that was deleted | 1 | `TestPlanAcceptsEveryPossibleWave`: [no fast exact plan exists](../decisions/placement-by-compatibility.md). The bound of 2% on rejected possible waves remains. |
| The mechanism was replaced | 32 | The next table |
| It needed a running node of 58714f6 or 1396873, which is now refused | 19 | Deleted in e9d6cf1a, 3f10bf6c, 9978faad and ea2e42cc. `TestNodesBeforeTheReleaseAreRefused` asserts the refusal. |
| **Coverage lost** | 3 | Below |

| Replaced mechanism | Count | What is tested now |
|---|---|---|
| Release marks on hosts (5e7d7966) | 10 | A restore keeps the permits that its backup has (`core/machine/restore_test.go`). If the backup lacks one, the host is no longer cordoned automatically: `TestRecordsThatLackAReleaseServeNothingUntilAConfirmation`. |
| Stop marks, and surveys after a failover (20877836) | 10 | Eight have successors. Those about stops keep their faults, and check the VM after a restore instead of the mark. Two tested only the wait for the mark. |
| Majorities and timers as evidence of current records (cc8ded87) | 6 | `TestStateAfterAFault` replaces four. In `lostrecords_test.go`, one no longer waits for outdated records to admit a host, and one expects an aborted wave instead of a halted one. |
| The pre-copy stall guard (4e7a037f) | 3 | `TestGuestRunsWhileItsAgentIsFrozenInALaterRound` was an expected failure, and must now pass. |
| The bound on writes that pass a replay (ac3be2e3) | 2 | `TestHandoffOnNearlyFullNodesFinishesItsReplay`, `TestRestartWithRecoveryRepeatsAWaitingReplayAndLaterWritesInOrder` |
| The owner's query for a stopped disk (5c2e805e) | 1 | `TestStoppedDiskHasASessionOnlyWhileStartsArePermitted` |

### Lost coverage

These tests were deleted with the refused releases, but code that they covered remains. No product bug is known in it.

| Deleted tests | Untested since | Evidence |
|---|---|---|
| `TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore` (3f10bf6c), `TestRequestThatAnEarlierControllerWouldIgnoreWaitsForItsUpgrade` (e9d6cf1a) | That a request is refused until its feature is enabled. `features.Gate.CheckEnabled` guards `host remove`, `pki revoke`, snapshots, libvirt VMs, changes of disks, a VM's label and maximum pause, a wave's notices and `--max-throttle`. | With `CheckEnabled` always returning nil, the tests of `controller/core/...`, `controller/leader` and `test/upgrade` passed. The first test has since been written again, and its six cases fail with that change. It lacks `pki revoke`, libvirt VMs, attaching and notices. |
| `TestGuestBootedByTheReleaseMovesWhereItsDisksAreSupported` (e9d6cf1a) | The adoption and migration of a QEMU that 58714f6 booted, and that has run through the later upgrades: its ring-buffer console and `VIRTIO_BLK_F_SIZE_MAX`. The rolling upgrade of `test/qemu` now also boots its guests on e5a5bb6. | No test boots QEMU under 58714f6, or names `ringbuf` or that feature. |

Both have tests again. 36649c1c checks six of the refusals. `TestGuestBootedByTheFirstReleaseMovesWhereItsDisksAreSupported` takes a running guest through every release, in the full `make test-qemu`.
Its first form restarted the agents 1.3 s apart, and QEMU 7.2 exited before today's agent had started, which is [a fault of that version](../bugs/qemu/old-qemu-exits-in-rapid-agent-restarts.md). It now waits for a request after each release.
It omits the old test's first part, a migration from a running agent of 58714f6.
