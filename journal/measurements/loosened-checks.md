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

## Second reading before 0.5.0

A reader (a model) that wrote none of these changes compared each with its predecessor.

| Change | Verdict |
|---|---|
| Four bursts of 800 frames instead of one of 3,200 (3913104f) | The burst is back in `TestMirrorOfOneLargeBurstEqualsTheTap`, which compares the mirror with whatever the tap has got. Linux 6.18 has no `qdisc_max_burst`, and delivered every frame, so that cause is still not shown. A frame that Linux drops before the tap is lost without a migration too. |
| `test/network` at a load of 150 to 340 | The probes of slow peers were changed in 7ac1cfab. It then passed once with the race detector, at a load of about 140. |
| 50 ms of storage latency in the tests of growth and hot-plug (49cfade5) | Restored. `startFio` now waits for a completed write, so each test has a part on a fast store and one with pending requests. |
| `store abandon` in the audit (535c20a9) | Tightened. The nemesis gives it only for a disk whose user may have left no positions, and requires that it has wiped the one node and killed the other. Its pattern also missed the messages that name the wiped node first. Seed 7458 of the stage `disks` needed the command once, and passed. |
| `store abandon` in the simulation (8fa81a73, e9de2364) | It excuses no wrong read, so it can hide only a wait. The remedy that is followed needs restored records. The operator now withholds the command while the first boot's host holds the disk. See below. |
| The benchmark starts `unknown` VMs (de3607d9) | Right: the runbook says so, and the checker still judges each boot. |
| The damage test accepts unreadable chunks (03cb04af) | Tightened: an unavailable block must be in a chunk that the engine lists. Its accounting is still skipped for such a log, since that needs the unreadable pages. |
| The random fault test skips a lost VM whose source is disconnected (6c273168) | As strict: every VM must still run in the end, and without a power loss no start is allowed. |
| The rollback oracle compares witnesses by incarnation (e9de2364) | Right: a wiped witness of the same name knows nothing, and the guarantees list that case. |
| Half of the kills during a replacement (415bcda8) | Restored, with 28 cases instead of the former 24. An aborted attempt must name the replacement, after its 5 s. |
| "has no quorum" in the race of a resize (415bcda8) | Tightened: only from a restarted controller. After any other error the settings must apply without being sent again, as before. |
| The libvirt tests (aa91efcd, 8aa998e3, 00944099) | Full queues and the kill that races with Commit have been back since this round's libvirt fixes. Read only. The short wave keeps `--max-pause 8s`, because it asserts no speed. |
| The throttling test halves its link, and is not in CI (96b16f81, e8ffd455) | Accepted: it fails if no rate throttles. CI has the policy on a virtual clock in `vmm/precopy`, the helper in `process/trace`, and real throttles in `test/ownership`. |
| The test of 16 disks accepts a missed deadline (f7d47d08) | Accepted: a missed deadline also shows that the estimate has not refused the guest. **No test bounds the pause's CPU time,** since that would assert speed. Only the benchmark's scenarios catch such a regression. |
| Smaller clusters in the copyset tests (cda28a4d) | Restored. They take 7 s together. |
| Other seeds for inexact plans (7ef446cc) | Both sets of seeds run since a later commit. |
| A wave's plan is repeated until it passes (ed0472b2) | Accepted: a lagging replica rightly blocks it, and a lasting blocker still fails the test. |
| No read-back of the large disk (e9b84e2d) | Not restored: it would take hours, and the test is opt-in. Its history check still covers every read of the load. |
| Tests that kept their names from e5a5bb6 to 49cfade5 | Of 1,535, 557 changed. The 36 with fewer assertions or another number were read, by the changed lines only. Each follows a changed design or is listed on this page. |
| CI's short forms | Unchanged, since CI has no time to spare. The full `make test-qemu` and `make test-libvirt` have the other cases. The untested refusals for features of 0.4.0 are [deleted](../decisions/mixed-releases.md). |
| `checkQuiescence` first runs the VMs' scheduled polls (d9e1bdb5, b039b1fe) | As strict: a VM without a scheduled poll must still be unchanged. It fails with the wake-ups of `attempt.go` removed. |
| simhost merges segments with the agent's function (ae2e85d6) | Right: the merge by position was no agent's behavior. A fault in the shared function would now be in both, so it has a unit test. |
| `TestHaltedGuestFromABootDiskMigrates` has a valid network-config (42a682c3) | As strict: it asserts the same refusal and cleanup. |
| `TestIntervalWithoutAttemptsSavesABoundedNumberOfTurns` (05ba8620) | Exact on a virtual clock. It fails with unbounded turns, and with none saved. |
| The expected failure `busy-links-recover-late` moved to another seed (de0fd9e0) | Right: the former seed must now pass, and the new one fails the test if it stops failing. |
| The load's test commits 100 records at a time (21f08894) | As strict: only its setup changed. |
| The pacer's share test skips 1.1 s | Stricter afterwards, with a tolerance of 0.005. The skipped time followed the product's constants, and is now a literal, so that a longer starvation fails. It fails with a `saturationTime` of 2 s. |
| The audit no longer thaws a wrongly confirmed agent | A frozen agent is now refused, which the audit requires. It still returns an agent to a running old guest. A live agent that writes after a wrong confirmation is in `TestWronglyConfirmedHostIsFencedAndStopsItsVM`, and in the simulation's `wrong-confirm-down`. |

**When the simulation needs `store abandon`.** With the command only after a host's power loss, a wrong confirmation or a restore, 8 of 1,000 seeds stalled. In most, a guest had ended while its agent
or the controller was down, which the guarantees did not name. With the command only while no guest ran that had ever held the disk, 5 of 1,500 stalled, as after a handoff whose destination did not hold it yet.
With the command only while the current epoch was not held, 8 of 5,000 did, all after a cold start. The one that was read had not finished its recovery. The others were not traced, so only the first boot is asserted. That passed 3,000 further seeds.

### What that reading left open

A further reader (a model) made these changes.

| Check | Now |
|---|---|
| The pause's CPU time | `TestPauseTakesLittleCPUTime` reads both agents' CPU clocks, from the guest's stop until it runs again. One of up to 20 pauses must take under 10 ms. Most take 2 to 4 ms on busy cores. It fails with 20 ms of work added to the pause. It omits the stop itself, which has no hook before it: a window from pre-copy on took 31 to 50 ms. |
| The damage test's accounting beside unreadable chunks | Restored. The masks in memory give such a chunk's page count, so only the owners of its pages are not checked. 21 logs of 400 seeds have such chunks, one of them among the default seeds. |
| The read-back of the large disk | Restored. The test reads the blocks that the guest's history names, 41,556 in a run of 3 s on 64 GiB, and none may have an overwritten write. |
| The script `discarded-copy-drops-positions` | It [reaches its fault again](../bugs/store/discarded-copy-drops-positions.md). |
| The stop mark's test (593e2eba) | Nothing writes a mark, but the logs of 0.3.0 have them. `TestStoredStopMarkIsKeptAndRefusesEarlierGrants` has the former assertions, on one replica. |
| The isolated host's expected failure | It counts the VM's processes again. A refusal because a busy agent looks frozen is repeated, since it would end the expected failure by chance. |
| `startFio` | It again requires pending requests, behind 50 ms of latency, and then a completed write on the fast store. The tests of growth and hot-plug also require pending requests in their slow parts. |
| `qdisc_max_burst` | **Not shown.** The setting is from the development of Linux 6.19, where it drops what exceeds 1,000 frames behind a locked qdisc, as 3913104f says. On 6.18 the tap got every frame of 60 bursts on busy cores. |
| CI's short forms | **Nothing runs the long forms on a schedule,** since the project has only the one CI job. |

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
