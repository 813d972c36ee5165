# Published figures: test tools and the disk device

These figures stood in the manual at commit 1f105c2. Each names the code that it measured, most of which has changed since. `docs/performance.md` has the current ones.

## Measurements

On a 32-vCPU AMD EPYC virtual machine that other work was using too. There, a
bare round trip between two sleeping processes takes 0.13 to 0.28 ms.

```
GOMAXPROCS=4 go test ./internal/vmm/standin -run '^$' -bench Pause/full -benchtime 40x
go test ./internal/vmm/standin -run '^$' -bench GuestCost -benchtime 2x
```

The first has real guests and back ends, and no network. Medians for an 8 MiB
guest with 1,024 requests in flight:

| Part | Time |
|---|---|
| `SuspendAndPause` | 0.27 ms |
| Last pages and in-flight log | 0.12 ms |

| Guest | CPU, of one core | Threads |
|---|---|---|
| Waiting or paused | 0 | 3 |
| 8 MiB, full queues, 64 KiB/s dirtied | 0.13% | 3 |
| Closed loop at 100,000 IOPS | 27% | 4 |
| 4 GiB, 500 MiB/s dirtied | 55% | 5 |

`Launch` takes about 18 ms for 8 MiB and about 8 s for 4 GiB, mostly in the
kernel's page allocation.

## Speed

On a 32-core AMD EPYC virtual machine, with the files on tmpfs:

| Work | Time | Command |
|---|---|---|
| Check 100 million requests and 150 million replica writes | 9.9 s | `go test ./internal/testing/history/check -run '^$' -bench History -benchtime 1x -requests 100000000` |
| Compute their figures | 5.8 s | the same |
| Record a submission and its completion | 0.18 µs | `go test ./internal/testing/history -run '^$' -bench .` |
| Fill a block; verify one | 0.73 µs; 0.21 µs | the same |

That history is generated: 32 VMs at queue depth 1,024, with Zipf accesses of which half are writes. The checker runs one
VM or replica file per core. Its memory grows with the pending requests, the written blocks and the fences, and with the
writes to a block while one read of it is pending.

## Result

50,000 seeds from 33,000,000,000 on have run 2,000,156 handoff attempts, each with a fault, with 127,724 waves, 72,033 restores and 184,582 confirmations.

| Commit | Handoffs | Violations |
|---|---|---|
| `f0c02f16` | 750,045 | 9, all errors of the simulation: eight waits whose remedy its operator did not follow, and one documented limit. Each seed passes with the corrections of `e9de2364` applied. |
| `e9de2364` | 750,066 | 0 |
| `77b75926` | 500,045 | 0 |

One attempt takes about 8 ms of CPU time on an AMD EPYC core of a fully loaded machine.
Every host, store node and guest in this run was simulated.

## Tests and benchmarks

```
go test -tags testhooks ./internal/virtio/blk ./internal/virtio/vhostuser    # the tag adds crash points and mutations
go test -run '^$' -fuzz FuzzBackend ./internal/virtio/vhostuser
go test -run '^$' -bench . ./internal/virtio/blk ./internal/virtio/vhostuser
```

The other fuzz tests are `FuzzReadChain` in `virtqueue`, `FuzzImport` and `FuzzRegion` in `inflight`, and
`FuzzGuestMemory` in `blk`. Package `blktest` has an in-memory storage whose replies a test can hold and
reorder, and a guest driver.

These are the ranges of three runs with 8 x 128 requests pending, on a 32-core AMD EPYC VM that was overloaded by other
work (load average 80 to 120). The storage does nothing.

| Operation | Time |
|---|---|
| 4 KiB read, ring to ring, no allocation | 0.36 to 0.46 µs |
| 4 KiB write, ring to ring, no allocation | 0.5 to 1.8 µs |
| Suspend during a replay of 128 KiB writes | p50 19 to 23 µs, p99 150 to 300 µs |
| Export of the log | 10 to 31 µs |
| Import of the log | 30 to 78 µs |
| Start, until the front end can be answered | 5 to 19 µs |
| Start and replay of 4 KiB writes | 3.7 to 5.9 ms |

## How they are tested

| Layer | Runs | Command |
|---|---|---|
| Tests of each rule | One package, or a cluster of real processes in `test/` | `make test` |
| Model | Every interleaving of the handoff and the cold start, for P4 | `make model` |
| Simulation | The production state machines under seeded faults, for P1 to P4 | `make simulate` |
| Benchmark | Real processes under load and faults, with the history checker | `drainless bench scenarios/crashes.yaml` |
| Audit | Other faults, the CLI, and a second checker | `tools/audit/run` |

| Promise | Representative tests |
|---|---|
| P1 | `TestWriteIsAcknowledgedOnlyWhenDurableOnTwoReplicas`, `TestWriteCompletesAfterEarlierOverlappingWrites`, `TestSealVoidsAWriteThatRecoveryDidNotSee`, `TestRolledBackNodeNeverVotesWithOldData`, `TestCrashRecoveryMatchesModel` |
| P2 | `TestCrashAtEveryStepOfTakeAndComplete`, `TestReconnectReplaysABacklogExactlyOnce`, `TestGuestMovesWhileStorageRepliesAreHeld`, `TestFullQueuesSurviveRepeatedMigrations` |
| P3 | `TestHeldWriteOfTheSourceNeverWins`, `TestNoWriteLandsBehindAConcurrentFence`, `TestWronglyConfirmedHostIsFencedAndStopsItsVM`, `TestPresumedDownCopyStaysSupersededAfterTheLastFailedStart` |
| P4 | `TestAgentRestartInEachState`, `TestUnknownAttemptIsNotAborted`, `TestSourceNeverResumesIfTheDestinationMayHaveRun`, `TestGuestThatDiesAfterCommitAndBeforeItsFirstStepCausesRollback`, `TestNoTimeoutPermitsAColdStart`, `TestStartAfterTheControllerMissedAHandoffCreatesNoSecondCopy` |
| P5 | `TestPauseNeedsNoStoreControllerOrFsync`, `TestPauseOpensNoConnectionAndStartsNoProcess`, `TestFrozenDestinationCausesRollback`. The tests assert no speed; the benchmark and the audit do. |
| Safe to reboot | `TestHostIsNotSafeDuringItsDrain`, `TestDestinationIsUnsafeWhileItsSourceHasNotAcknowledged` |

`crashes.yaml` at commit `ef61150` was valid, with 121 faults, 497 attempts, every host emptied and no violation or I/O error.
Its power-offs ended 106 guests, which restarted with all their saved writes. No guest stayed paused for more than 77 ms
after its fault had healed. Separate machines has the runs with real
power loss and partitions.

### The audit

`tools/audit/run` builds the programs, runs one cluster at a time and checks each history. It needs Python 3.11 and no
package. Its checker reads `drainless check --export`, and shares neither code nor algorithm with `drainless check`.

```
tools/audit/run                          # every stage
tools/audit/run --seed 7 hosts session   # two stages, with another seed
(cd tools/audit && python3 -m unittest)  # the checker's own tests
```

| Stage | Runs |
|---|---|
| `hosts`, `links`, `stores`, `membership`, `learners`, `forwarding`, `controllers` | The files of those names in `scenarios/audit`: every fault action and target, overlapping, with hot blocks, several disks and requests of up to 1 MiB |
| `paced-kill`, `paced-pause`, `paced-wipe`, `paced-removal` | `paced.yaml` with one store node failing, in the last stage while another is being removed. Every segment must regain three voters, and no request may take 200 ms. |
| `drop-fence`, `drop-versions`, `skip-replay`, `complete-twice`, `resume-both`, `forward-without-quorum` | A build with that defect, which the checker must find |
| `session` | The CLI on a `cluster up` cluster with faults: stop and start, cancel, resolve, true and false `confirm-down`, power-off at "safe to reboot", `store remove`, disks that move to another VM, `cluster down` and `up` |
| `recovery` | The same for a disk under load: two data directories that vanish and return, `disk recover` after two wipes and without two frozen nodes that then return, a wipe during a removal, and zeroed log pages |
| `waves` | Waves whose hosts lose power when reported safe: one while daemons are killed, and one with a crashing patch, which must halt in its first stage |

The exit code is 0 if every promise held and 1 if one was broken. It is 3 if only time limits were missed, which an
overloaded machine also causes, so each stage prints the number of runnable threads. A failed stage keeps its history,
report and output, and prints their directory.

At commit `8dca126`, on machines with 8 CPUs, the 16 stages that judge no timing passed. The four `paced` stages passed at `38588f9` on 32 idle CPUs, with a longest request of 78 ms.
