# The promise audit

## Problem

The benchmark, its checker and the system were written from one design, so they could share a blind spot. The audit was
done by a model that wrote none of them. It listed the promises ([docs/guarantees.md](../../docs/guarantees.md)), recorded
what guests and operators got back under faults, and checked each record with its own code.

## Method

**A second checker.** `tools/audit` is Python and reads only the export. `drainless check` streams and tracks the values
that each block may still have. This one loads the whole history and applies the zone test of Gibbons and Korach, so a
mistake in either algorithm shows as a disagreement. It costs about 25 µs a request, so histories are checked while the
next cluster runs. It also recomputes every pause and compares it with the report, and excuses a lost guest only if the
injector powered off its host at that time.

**It can fail.** Its verdict equals an exhaustive search on 1,500 random histories, and it finds each mutation:

| Mutation | Found |
|---|---|
| `drop-fence` | 352 stale writes |
| `drop-versions` | 93 blocks with no valid order |
| `skip-replay` | 3 missing completions |
| `complete-twice` | 9 duplicate completions |
| `resume-both` | 7,056 records of a copy without the right to run |

**Faults.** The scenarios use periods with common factors on purpose (7 and 14, 11 and 22), so that two faults hit one
attempt. The CLI session has no phase hooks. To reach an unresolvable handoff, it holds a draining pause open by stopping
the store nodes, and then steps the two agents with SIGSTOP and SIGCONT.

## Findings

No run broke P1 to P4. On an earlier build at a load average above 100, two scenarios had a pause of 113 and 124 ms and
one was invalid for rollbacks at the deadline; their later runs, with up to 89 runnable threads, had a p99 of at most 25 ms.

| Finding | Found by | Fix and test |
|---|---|---|
| `store remove` returned, and the node showed `removed`, as soon as the new configurations were issued. Its segments had two voters until the rebuild ended, so rebooting another node then would have stalled them. | Review | The segment record names the replaced stores until all members vote. `TestRemovalEndsOnlyOnceTheNewMembersVote` |
| A controller that was wiped, and later rolled back to a copy from before that, exited on every start. The copy holds an etcd member that was replaced, so Raft's lost-log panic, the only detection, never came. | `controllers.yaml` | If etcd stops and no peer lists the member, the controller discards it and joins again. `TestControllerRolledBackToAReplacedMemberRejoins` |
| For up to 250 ms after the store had returned, migrations were refused with "store quorum is unreachable", because the destination's links were waiting to redial. All three attempts of a `vm migrate` could fall into that time. P5 permits a refusal only for a quorum that is unreachable. | `stores.yaml`, seed 11 | A registration gives the links 1 s to come up. `TestMigrationIsNotRefusedJustAfterTheStoreReturns` |
| The benchmark declared a run invalid for synchronized pauses 1.8 s apart. The history showed two barriers, each within 60 ms. A failover had erased both barrier times, so they were judged as one. | `controllers.yaml`, seed 11 | An attempt with no barrier time is judged only with its round. `TestStartSpreadCoversARoundUnlessConcurrencySplitsIt` |
| `TestPauseNeedsNoStoreControllerOrFsync` never froze the store or the controller. A host has one phase subscriber, and each of the test's three subscriptions replaced the one before. | A new test that hung on the same helper | The helper subscribes to all phases at once, and the test waits for the freeze. It passes. |
| No run could reach automatic re-replication, which starts after 5 minutes. | Writing `paced-kill.yaml` | The scenario key `cluster.store_dead_after` |
| The docs did not say that `vm stop` gives up on pending requests after 10 s. | Review | Documented as a limit of P2. |
| No test covered "no dial or process start in the pause", and five kinds of reported incident had none on real processes. Five parsers had no fuzz test. | Review | `test/e2e/resources_test.go` and `incident_test.go`; fuzz tests for tokens, block stamps, `--etcd-cluster`, `--machines` and `--block-sizes` |

**Fixed later**, in another way: see [retired-source.md](../decisions/retired-source.md). `store remove` of a healthy node replaces a voter with a member that needs both other replicas. One disk
loss during that rebuild therefore ends the segment, although the removed node still has its data. That follows from the
membership rule. The remedy is a fourth, non-voting member that copies first, which changes the configuration format
and needs the simulation again.

## Changed tests that were checked

`TestMigrationInEveryPhase` had gained a wait for 16 completions between migrations. Counting its migrations by guest
phase, in eight runs each:

| Version | During the drain | During the read-back |
|---|---|---|
| Before | 0 | 1 or 2, 14 in all |
| After | 0 | 1 or 2, 13 in all |

Its assertions are unchanged and it covers the same phases, so it is as strict on a fast machine. On a slow one it no
longer migrates twice without progress, and neither version migrated during the drain.
`TestBackToBackMigrationsDuringDrainAndReadBack` now forces both by holding the storage.

`TestFrozenDestinationCausesRollback` is unchanged. Its SIGSTOP now returns only once the process has stopped, which
makes the fault certain and so weakens nothing.

A second model, which wrote none of these changes, checked five more by reading each test before and after:

| Change | Verdict |
|---|---|
| babd35f: after a rollback the simulation waits for slow routes to end before it counts as settled | Accepted. No assertion changed, and the oracles run during the wait. It removes one schedule: a second replica is lost while a rollback is still undetected because its only witness is unreachable. That is two lost members, for which the store is documented to wait. The reads with each node slowed in turn still follow. |
| 6c48f00: `onPhase` subscribes to all phases at once | Stricter. Every handler now runs, and the pause test waits for the freeze and for the resume, so a lost subscription fails it. |
| 02107fd: attempts with no barrier time are left out of the start spread | As strict for the first attempts of a round that fits its concurrency, which are judged together whatever their barrier. Weaker for retries and for split rounds: an attempt with no barrier time is skipped even in a run with no failover. Its pause still counts in the pause figures, and `core/wave_test.go` requires that a pause starts at its barrier's time. Not tightened: a run with external faults does not know of a failover. |
| The audit's rebuild check requires three voters after the failure | As strict for a killed node, which cannot vote, right for a frozen one, and it now covers every segment. It was weaker for a wipe: a wiped founding member that voted again without a rebuild passed, if any other member was rebuilt. Such a member no longer counts, which `test_wiped_member_that_votes_without_a_rebuild_is_reported` tests. |
| `TestBarrierPauseMayUseHalfOfTheDeadline` | Its bounds are the same: 3 MiB fits and 5 MiB does not. One assertion was reversed with the policy, since every pause at a barrier may now use half of the deadline, not only an overdue one. The test instead requires that a pause with no barrier may not. It injects no fault, and the deadline is unchanged. |

## Latency with a failed store node

`paced.yaml`'s load, on 22 to 32 cores that other work was using, at nice 10. Each checked run but the marked one rebuilt
about 120 replicas and ended with three voters in every segment. Every run is listed.

| Fault | Machine | Rebuilt replicas voted | Longest request until then | Longest in the run |
|---|---|---|---|---|
| Killed at 3 s | load average 63 | 6.2 to 7.3 s | 120 ms | 120 ms |
| Killed at 3 s | 41 runnable threads | 6.2 to 7.0 s | 84 ms | 98 ms |
| Killed at 3 s | 49 runnable threads | 6.2 to 6.9 s | 70 ms | 126 ms |
| Frozen from 1 to 2.5 s and 4 to 15 s (marked) | load average 114 | 13.2 to 18.3 s | 1,043 ms | 3,150 ms, at 42 s |
| The same | 40 runnable threads | 12.9 to 13.7 s | 104 ms | 104 ms |
| The same | 81 runnable threads | 13.0 to 14.3 s | 279 ms | 279 ms, at 13 s |
| Wiped at 3 s | load average 92 | 5.3 to 7.6 s | 292 ms | 378 ms, at 12 s |
| Wiped at 3 s | 78 runnable threads | 5.0 to 6.4 s | 65 ms | 357 ms, at 12 s |
| Wiped at 3 s | 86 runnable threads | 5.2 to 6.7 s | 166 ms | 185 ms |
| Wiped at 3 s | about 70 runnable threads | not checked | 97 ms by 7 s | 147 ms |

Every run with a median under 50 runnable threads met the limit of 200 ms, and no run was on an idle machine. A failure
is not free: a frozen node about doubled the longest requests, and a rebuild raises them for a second or two. The 279 ms
fell inside a rebuild, with no rise in the machine's load, so it is probably the rebuild's CPU cost on a machine that had none to spare.

Two wipes peaked at 12 s, which is when the first catch-up after the rebuild is due, and that looked like a stall of the
product. It was not: in the second run the runnable threads rose from 93 to 151 in that second, and no store node paused
for more than 81 ms. The third run sampled the store nodes' CPU time, which did not rise then. The last second of every
run has a peak of 60 to 180 ms, when all guests begin to read their disks back.

## The repeat after the last fixes

`tools/audit/run` at the code of `8d00e0a` passed all 14 stages. With a median of 52 to 58 runnable threads, the longest requests were 106 ms (killed), 192 ms (frozen, inside the rebuild) and 94 ms (wiped). On an idle machine at `16ad33f`, three runs each gave at most 73, 65 and 52 ms.

The safety argument of [the retired source](../decisions/retired-source.md) was read against its code by someone who did not write it, with no finding.

## The repeat at `c4f80f7`

A model that wrote none of the changes since `d3c8dc0` read those to the pause, the rollback after Commit, the position
tags and the batched store requests, and found none that breaks a promise. It then ran the audit once, on 16 of 32 CPUs,
from `hosts` on beside the QEMU tests. P1 to P5 held in every stage, and the pause p99 was at most 8.7 ms. 13 of 14 stages
passed. `crashes.yaml` was valid, with 118 faults, 521 attempts, no violation and a pause p99 of 9.6 ms.

**Closed: `paced-wipe` missed its limit of 200 ms**, with 421 requests of up to 272 ms. The store was not the cause. They
ended 2.4 s before the wipe, and all were on the host that was being drained. Its guests got almost no completion for
230 ms, while the other hosts' guests were served, and its next pause followed at once. Three more runs of that scenario,
made to see how often this happens, had longest requests of 66, 88 and 159 ms. Traces later showed a
[priority inversion](../decisions/priority-inversion.md) between the agent's threads when it raises them for a pause, which f2308ec
fixed. This stall itself was not traced, but it has the same symptoms.

A smaller finding, from reading, **fixed by f8305f9**: the controller kept the store state that arrived last, so a `ReleaseDisk` that was
delayed past a later user's stop replaced newer positions. That lost one witness of a rollback, and no data by itself.

| Changed test | Verdict |
|---|---|
| QEMU's `migrate()` repeats an attempt that rolls back at the default deadline | Weaker: a handoff that sometimes hangs in its pause passed. It again requires the first attempt to complete, with a deadline of a minute. `Fio` alternates that with an attempt at the default deadline. `Downtime` only measures, and reports its rollbacks. |
| `Throttled` has the default deadline and repeats | Weaker in the same way. It now also requires a throttled first attempt with the earlier deadline of 1 s and the earlier pause budget of 8 MiB. |
| `killDestinationAfterRelease` | Stricter. It no longer holds Commit until the agent has seen the exit, adds a kill with `cont` unread, and checks the disk afterwards. |
| The stand-in's `pauseSource` suspends the devices first | As strict. It follows the agent, no assertion changed, and the lifecycle and drain tests still use `Pause`. |
| The guest counts carried requests from `avail_event` | As strict. That index never exceeds what the device took, so the count can only be too low. The test still requires exactly 1,024, and a drain's zero comes from the stop's bases. |
| `test/e2e`, `test/operations`, and the client's crash test of positions | Stricter: cases and assertions were added. No scenario of the audit changed. |

With the stricter tests, the short form of `test/qemu` passed, and so did `Fio`, `Throttled` and `PostgreSQL` in full. `Fio` shared its
4 CPUs with the audit: none of its 100 attempts at the default deadline rolled back, with a median pause of 34 ms and a maximum of 99 ms.

## The repeat at `ef61150`

A model that wrote none of the code read the changes since `82fc98d`, and found none that breaks a promise. It ran the
audit once, on an idle machine with 32 CPUs. All 14 stages passed. The nine without a mutation checked 3.09 million requests
and 1,254 pauses. The pause p99 of a scenario was at most 3.9 ms, and no guest stayed paused for more than 41 ms after its fault.

| Stage | Longest request | Before the last second, when the read-back begins | Pause p99 |
|---|---|---|---|
| `paced-kill` | 96 ms | 31 ms | 1.9 ms |
| `paced-pause` | 83 ms | 83 ms | 1.9 ms |
| `paced-wipe` | 86 ms | 26 ms | 1.7 ms |

It also used the CLI on two local clusters, each with 16 guests doing I/O. Neither history had a violation.

| Fault | Result |
|---|---|
| Every launcher is killed repeatedly during six drains | Each drain took under 1 s, with no failed attempt or leaked guest. |
| The other hosts' launchers are stopped for 2 s, then continued or killed | The drains took 2.9 and 2.7 s, with no failed attempt. |
| The launchers of all three other hosts stay stopped | The attempts were refused after the launch timeout of 2 minutes, and that destination replaced its launcher and took the next VM. The retries then waited for another stopped launcher, so the drain was unfinished when the check ended at 170 s. A frozen launcher costs more time than a frozen agent's 15 s. |
| The leading controller is killed twice during 1,615 migrations | `migration list` had each once, equal to what `vm migrate` had returned. `migration show` agreed for eight, including the oldest. |

Two other models, which did not write the changes, checked the tests that changed since the last repeat:

| Changed test | Verdict |
|---|---|
| The controller's `stale_test.go`, `migration_test.go`, `harness_test.go` and `record_test.go`; the stand-in's `freezeGuest` and launch-failure test | As strict. |
| The test of `internal/realtime` | Weaker, and tightened in 9ad0542. The auditing model finds it stricter than at `e4abdb6`: it still checks every listed thread at once after each change, now also for new threads and with no free descriptor. |
| The stand-in's `TestDestroy` | Weaker, and tightened in 9ad0542. The auditing model finds it as strict as at `e4abdb6`: the guest must have exited when `Destroy` returns. It waits only for the reaping, which is now the launcher's job. |

## Wrong guesses

- The first measure of noise was how late an idle process woke. It stayed at 19 ms while requests took 3 s, because the
  scheduler favours a sleeper. The number of runnable threads follows the latency much better.
- The register check first let a lost guest's pending write appear after the next boot's first read. Its own unit test
  found that.
- The rebuild check first required every replica of a frozen node to be replaced, and reported 25 in the marked run.
  That node woke while replacements were still being issued, and a node that is back keeps its remaining replicas. The
  check now requires three voters in every segment after the failure, and at least one rebuilt member.

## The audit of learners, recovery, waves and forwarding

A model that wrote none of this code read every test that changed since `a93b0d1`, read the membership code against
the design's rules, and extended the audit to the new promises. It also made the two fixes below, so those have had no second reader.

| New promise | Checked by |
|---|---|
| A removal loses nothing and stalls nothing when one other node fails | `learners`, `paced-removal`, `recovery` |
| Suspicion destroys no data, and a damaged log yields no wrong block | `recovery` |
| `disk recover` returns every write of the survivor, and an older generation never returns | `recovery`, whose history is checked across both recoveries |
| A waiting disk and its VM are reported as such | `recovery` |
| A host that a wave reports safe has no guest. A bad patch halts in the first stage, with its lost VMs counted and its host suspect | `waves` |
| A forwarded completion is as good as a quorum | `forwarding`, and a new check of every history: two voters of one configuration accepted each write between its submission and its completion. It skips disks of several segments, and finds `forward-without-quorum`. |

The audit runs only the stand-in. Frames, confinement, QEMU, full nodes, restored controllers and mixed releases have only their authors' tests.

### Findings

| Finding | Found by | Fix and test |
|---|---|---|
| **A wrong read.** A node that joins a generation deletes its older data in one commit. If damage later lost that commit, the blocks returned under the new generation's metadata, seeded the learner, and replaced what guests had read since `disk recover`. | Reading what each lost record would undo. The random tests' log files are so small that a checkpoint follows the deletion at once. | Such a replica starts empty when it rejoins with a new incarnation, which happens only while two others vote. Doing so for every recovered segment would discard data without need. `TestLostCommitRestoresNoWriteOfAnOlderGeneration` |
| `TestDrainKeepsItsConcurrencyAcrossFailovers` placed 7, 7, 6 and 4 VMs, or 7, 6, 6 and 5, in 12 of 600 seeds. A new leader placed its next batch once half of the hosts had reported, as the release does. | Its seed had been shifted by an unrelated change, and shifted back | The leader waits 100 ms for the rest. The test runs 300 seeds. The first guess, reservations on the first host to reconnect, changed no seed. |

### Changed tests

| Change | Verdict |
|---|---|
| The engine's random damage test lifted its capacity limit | Weaker, and it hid a fault: a full node with lost commits did not start. The engine is fixed and the limit is back. |
| `TestHealthyReadSendsItsPayloadOnce` gained a warm-up read | Weaker: the first read was unchecked. It now must fetch exactly three payloads, and each later one still one. |
| `TestAbortUncordonsOnlyHostsThatWereNeverSafe` cordons after the start | It lost the cordon from before the wave, which `TestAbortKeepsACordonFromBeforeTheWave` now covers. |
| The `restart` case of `TestDiskLossDuringInterruptedRemovalLosesNothing` passed on the release | It restarted the node before that knew of its removal. With a second restart it fails on the release. |
| `TestDeletingDiskEndsItsImport` passes on the release | Kept. That fault was only ever suspected, so this is a regression test and proves no fix. |
| The engine's corruption tests, `TestCorruptLogIsKeptAndRebuilt`, `TestRepairCopiesSeals…`, `TestStopWaitsForTheDescription…`, `TestUncordon…`, `TestPlanNamesBlockers…`, `wave.txtar`, the case "too many blocks" | The behaviour changed on purpose, and each asserts the new one as exactly. The check that an unreadable log is left unchanged moved to the failing-device test. |
| `TestFailureBudgetHaltsAWave` and the first fleet waves have one stage; two tests name a health period | As strict: they pin settings whose defaults changed. |
| `TestCorruptCopyIsRepaired…`, `recordlog_test.go`, `requireAccounting`, the exemption and start-spread tests, `TestPauseOpensNoConnection…` | As strict or stricter. The last now needs ten clean pauses instead of one. |
| The benchmark's tests set `max_pause: 1m` | Stricter overall: runs must now be valid, where any failure rate passed before. A frozen destination must still cause a rollback, and the demo keeps the default deadline. |
| Both simulations draw new faults, so every seed differs. Some mutations are searched with fewer kinds of fault | As strict for the product. The mutation test now shows that the oracle sees each defect, but no longer that the default mix reaches it in 500 seeds. |
| `simhost` checks failure domains only for an added member | Accepted, since nodes can be relabelled. It gained a check of promotions. |
| Deleted: pause turns, replay deferral, the tmpfs mapping, `startup`, the retired source, formats older than the release, pre-switchover | Their code is deleted, and the release never enters pre-switchover. The retired source's cases have learner tests, and the check against a second resume has two mutations. |
| The first `forwarding.yaml` delayed links at `commit`, and one run had a non-exempt pause of 170 ms | The scenario was wrong: the agent waited in the pause while the injector reached a restarting store node. The delay now starts in pre-copy and lasts longer. Another run was invalid because its removal was rightly refused while the only spare node was off, so this scenario and `learners.yaml` have one more node. |
| `TestCorruptLogIsKeptAndRebuilt` waits for the node's copy; the simulation waits for an ordered power-off, and also reads before slow routes end | As strict or stricter. Each wait establishes a precondition. |
| The simulation's oracle accepts a changed write's earlier payload | Only until that write completes, and only for writes that the guest changes, which are new. |
| Four forwarding mutations also keep forwarding from ending at the hold | They remove two rules, so they do not show that each is needed alone. |
| `TestDowntime` is replaced by the benchmark's real guests | Accepted. It asserted only that its migrations complete. |
| The gap and TPC-B scenarios got lighter clients, because the emulated guests were saturated | They are new measurements, not fault tests. Their figures hold only for those rates. |

### The run at `f547de5`

All 20 stages ran once, as three concurrent runs beside other work. P1 to P5 held in each of the 14 without a mutation,
with 8.6 million requests and 1,761 pauses, and the checker found all six mutations. Two stages missed the limit of 200 ms:

| Stage | Runnable threads, median | Longest request | When |
|---|---|---|---|
| `paced-kill` | 98 | 127 ms | |
| `paced-pause` | 76 | 112 ms | |
| `paced-wipe` | 130 | **243 ms** | 28 s after the rebuild, at 301 runnable threads |
| `paced-removal` | 208 | **14.5 s** | The backlog had reached 4.9 s before the first fault, at up to 717 runnable threads |
| `paced-removal`, before forwarding | 195 | **299 ms** | In the second after the faults, at 363 threads. It was 274 ms before them. |

Overload is the likely cause of all three, but only an idle machine can show that these limits hold.
The simulation, with log files of 2 MiB so that lost commits precede their checkpoint, had no violation in 60,000 handoffs.

### Open: two corruptions in emulated guests

Other runs saw a guest on QEMU 11.1 report 29 lost writes and 14 stale reads, and a guest kernel on 7.2 report a corrupt list during the
rolling upgrade. Both used TCG on an overloaded machine. Stale guest memory was the guess, and the audit could not confirm it:

- `TestDestinationHasTheMemoryOfTheSource` compares all RAM of both copies before Commit. No page differed in 70 migrations on each
  of 7.2, 10.0 and 11.1, with 4 vCPUs under fio. It had no NIC, release agent or daemon restart. Its first version compared at the
  `commit` phase and found differences in most migrations, because the destination may already run by then.
- QEMU's fix of 9.0 re-arms TCG's write tracking only if a sync finds a newly dirty page, which the first sync never does. A boot
  sector that kept writing one page through the first round still arrived intact on all three versions, with and without padding.

Later runs on overloaded machines did find [stale pages on 7.2](../decisions/tcg-stale-pages.md).

### The last runs

At `8dca126` the 16 stages that judge no timing passed, on machines of 8 cores. `paced-wipe` failed on such a machine: it filled the 16 GiB of
tmpfs, which damaged its history, and requests passed 200 ms. At `38588f9` on 32 idle cores all four `paced` stages passed. Their longest requests took
78 (removal), 74 (wipe), 50 (kill) and 74 ms (pause).

## The audit of release 0.4.0

A model that wrote none of the product did this audit. It changed two lines of the product's tree outside `tools/audit`, which the findings name.

### The promises

The earlier list has 210 promises of the brief and of release 0.2.0's documents, from P1 to O14. They stand, except as the second table says.
The first table continues its ids with what today's documents add. **Stage** is one of `tools/audit/run`. **Trial** is a use of the commands or the API on a local cluster, made once.
**Scripts** are the [regression scripts](regression-scripts.md). **Authors** means that only the tests of those who wrote the code check it.

| Id | Promise | Source in docs/ | Checked by |
|---|---|---|---|
| D1 | A snapshot is what a power loss at one instant of its command would have left on all of the VM's disks, with every write that completed before the command. | disks.md | Stages `disks`, `linux` |
| D2 | A snapshot reads the same until it is deleted, through overwrites, growth, migrations, rebuilds, rebalances and the deletion of other snapshots. | disks.md | Stage `disks` |
| D3 | A full export equals its snapshot. An incremental one with its chain does too, needs only the base's manifest, and `qemu-img` reads it. | disks.md | Stage `disks`; trial with discards, partial blocks, growth, a new import and a restore of the controllers |
| D4 | `disk restore` verifies the whole chain before it creates the disk. | disks.md | Trial: a changed byte, a truncated file, an empty manifest |
| D5 | A clone equals its snapshot, outlasts its command, its store node and the leader, and is cancelled by the deletion of its disk. No VM can use it until then. | disks.md | Stage `disks`; trial |
| D6 | A disk has at most 32 snapshots, and cannot be deleted while it has one. A creation fails on a node that is 80% full, during an import, and after 30 s without a quorum. | disks.md | Trial |
| D7 | `disk recover` discards the snapshots, and the next export must be full. After a restore of the controllers, later snapshots are `unknown-ID`. An incremental export supports 8 TiB. | disks.md | Trial |
| D8 | `disk resize` returns once the guest has the size. A disk never shrinks, also after a restore of the controllers, and its new blocks are zeros. | disks.md | Stages `disks`, `linux`; trial |
| D9 | A limit counts reads and writes together, holds across migrations and boots, and `0` removes it. | disks.md | Trial for the rates; both stages change limits under faults |
| D10 | A running QEMU VM gets and loses a disk by hot-plug, with the disk's completed writes. | disks.md | Stage `linux`; trial with 16 disks |
| D11 | A disk that the guest does not release leaves at the next boot at the latest. | disks.md | Authors |
| H28 | A replacement of an agent keeps the guests, their pending requests and P1 to P4, also if either agent dies during it. | upgrade.md | Stages `disks`, `linux` |
| H29 | A new agent with invalid settings or credentials, or that cannot reach what the old one can, leaves the old one serving. | upgrade.md | Authors |
| H30 | Packet loss costs only time, and the loss of Commit and its first retransmission keeps the pause under 100 ms. | guarantees.md | Stages `disks`, `linux`; scripts |
| H31 | A throttled guest is stopped for a share of every 15 ms, within `--max-throttle`. An attempt whose estimated pause exceeds 100 ms and `--max-pause` is refused. | vms.md | Scripts |
| S24 | A new store node takes its share of the replicas, and no promise is suspended meanwhile. | operations.md | Stages `disks`, `linux` |
| S25 | On full nodes, reads, exports and migrations continue, and the deletion of snapshots lets writes continue. | operations.md | Trial; scripts |
| C17 | A rollback or restore of the controllers closes the records until a confirmation, and no VM then starts or stops by an old record. | guarantees.md, operations.md | Scripts; the seeded nemesis |
| C18 | With three controllers, the failure or empty return of one node needs no operator. | guarantees.md | Every session counts its confirmations |
| W26 | A node that appears during a patch counts as down until that patch cannot reboot it. Only a boot after the hook's end counts. | waves.md | Scripts |
| W27 | A notice hook runs before each move, which waits for it and for `--notice-period`, whatever its status. | waves.md | Trial, without a failover |
| W28 | Dropped frames and throttling count against `--pause-budget`, and delayed requests against `--io-stall-budget`. Reports select VMs by label. | waves.md, monitoring.md | Authors; trial for the labels |
| W29 | A wave places a VM only where its virtual hardware can run, so hosts of one pool may differ. | waves.md | Scripts |
| V20 | A completed write of a UEFI variable survives a power loss. | vms.md | Scripts |
| V21 | No host runs a guest under TCG or on QEMU before 9.0 without `--allow-unsafe-vmms`. | vms.md | Authors |
| V22 | A destination with too few address bits, another CPU family or a TSC that it cannot scale refuses before the pause. | vms.md | Authors |
| N9 | No guest boots on or moves to a broken network, or one with a smaller MTU. A patch that breaks a network fails its host. A tap rejoins a recreated bridge. | network.md | Scripts; authors for the MTU |
| B1 | P1 to P4 hold for a domain that libvirt owns, except in three listed cases, and `virsh migrate --live` carries its requests. | libvirt.md | Authors |
| B2 | A saved image is refused once its disks have been granted again, and a host with a running domain is never safe to reboot. | libvirt.md | Authors |
| A15 | A repeated `request_id` has no second effect for the new calls either, and bad sizes, names and queue counts are refused with the field's name. | api.md | Trial |
| X18 | A viewer can change nothing, and gets no disk data or backup. Each such call is in the audit log, also if it is refused. | security.md | Trial |
| X19 | A revoked certificate is refused within about 2 s, also after a restore. | security.md | Trial, for a viewer |
| X20 | A host that changes its pool, failure domain or capacity is cordoned until `host approve`. | security.md | Trial, for the pool |

| Earlier promise | Now |
|---|---|
| S17, the store serves after a full restart with one member down | A restarted voter waits for both peers if its disk's last user left no state, until `store abandon`. |
| C13 and C14, corrections after a restore | They begin only after `cluster reconcile --confirm`. A VM whose fate the records lack is `unknown`, and needs `vm start`. |
| V6 and V13 | QEMU 7.2 and TCG are unsafe VMMs. UEFI variables are on a disk (V20). |
| W18 and W19, reboots during a hook | W26 replaces them. |
| U1 to U5, U7 and U8 | The upgrade is from 0.3.0, with the controllers first. There are three packages, and later format versions. |

### The new stages

`cluster up` can neither add a node nor replace an agent, so `disks` and `linux` start their own daemons, in their own network and PID namespaces.
Unsynchronized workers run for 75 s, or on a busy machine for up to 300 s, until each new operation has succeeded. They migrate VMs, replace agents and kill one of the two in 30% of the replacements, kill or freeze nodes of each role,
wipe store nodes, drop 1, 3 or 10% of all packets, and change limits. Two empty store nodes join first, so a rebalance runs throughout.

- **`disks`** also cuts hosts' power and reboots VMs, and grows, snapshots, clones, backs up and restores the stand-ins' disks. The checker regenerates each block of a snapshot's first export from its stamp.
  It then requires one instant inside the command, for both disks of the VM, that follows the start of each write in the snapshot and precedes each write that replaced one. Every later export, clone and restored chain must equal that first export.
- **`linux`** runs two guests with the verifier of `test/qemu`. Its threads move in step, so a snapshot must have adjacent passes, and at least the pass that the console showed before.
  A striped disk moves between the guests by hot-plug, and grows each time. Each guest must find the other's counter on it, and must read back a write to its new last block.

A stand-in keeps using its disk's first size, so only Linux writes to a grown range. No stage loses packets at the network's edge, or has libvirt or a NIC.

The snapshot check can fail. Its unit test has six wrong snapshots, and in a real run it rejected all 16 snapshots when their commands' times were moved a second earlier or later.

### Findings

No run or trial lost a write or returned wrong data.

| Finding | Found by | Outcome |
|---|---|---|
| **An idle 4 GiB guest rolled back in every migration to a busy host** on QEMU 7.2, at 91 to 100 ms. Release 0.3.0 paused it for 16 to 22 ms. The destination's new background allocation fell behind QEMU's stream. | The script `idle-qemu-guest-rolls-back`, bisected to dc774d4a | Fixed by f4feee5d. The script passes. |
| **A snapshot that was deleted after a backup was `ready` after its restore**, with no replica, and its clone retried for ever. | Trial | Fixed: it is `unknown`, and cannot be read. The trial was repeated. |
| **An export of a clone in progress ended the clone** for good, by taking a higher grant. | Trial | Fixed: the export is refused. The trial was repeated. |
| An incremental export with `--overwrite` could replace its own base's manifest. | Trial | Fixed by 241d800d. The trial was repeated. |
| A late change made two agents with one machine id never safe to reboot. Every script that starts several agents without `--machine-id` then had a drain that never ended. | A repeat of the scripts | Reverted by efcbe493. |
| The benchmark never started a VM that was lost while the records were closed, because it was `unknown`. The run was invalid. | Stage `stores`, seed 7401 | The auditor added that state to the benchmark's operator. |
| `pki revoke` printed its result with backslash escapes. | Trial | The auditor removed the newline that caused it. |
| One store node was wiped, a host lost power, and another store node restarted, within 2 s. That host's disk then waited for `store abandon`. | The seeded nemesis, seed 7410 | This is the rule of verification, and the message names the command. The guarantees listed it only for disks of 0.2.0, and now name this case. |
| An export that gets SIGKILL leaves its hidden temporary file. | Trial | Documented. |
| Three messages were misleading: for an empty `--snapshot`, for a clone in progress, and the date of an unknown snapshot. | Trial | Fixed. |

### Wrong guesses

- A guest that stopped writing to its hot-plugged disk looked like a lost request. Its `dd` had created a regular file in place of the departed device's node.
- The wipe first waited until no segment was degraded. Under continuous faults and packet loss some replica nearly always lacks writes, so it timed out or never came.
- A fixed 75 s of faults was too short at a load average above 100, when one export took 12 s. Three runs failed only for lack of a clone, a restore or a migration.

### The repeat at `36649c1c`, after the last fixes

Everything ran as real processes on 14 of the machine's 32 CPUs, nine clusters at a time, beside the test suite and the simulation. The load average was 100 to 350 during the seeds and the stages.
**P1 to P4 held in every history.** The [regression scripts](regression-scripts.md#the-repeat-at-36649c1c) ran with them.

| Run | Result |
|---|---|
| The seeded nemesis, seeds 7451 to 7460: 693 faults, 375 handoffs, 1.27 million requests | Nine passed. Seed 7454 restores backups, so it ran with the confirmation and the start of `unknown` VMs. **Seed 7458 failed:** one segment waited for `store abandon`. |
| Its rolling upgrade from 0.3.0, seeds 7461 and 7462 | 7462 passed. **7461 failed:** one VM completed nothing for 6.3 s without a fault. |
| The 18 stages of `tools/audit/run` that judge no latency, with seed 7451 | 17 passed, and the checker found all six mutations. **`stores` failed:** two disks waited for `store abandon`. The worst pause p99 of a scenario was 65 ms, in `links`, and the others had at most 3.7 ms. |
| `disks` and `linux`, seeds 7451 and 7452 | All four passed: 24 checked snapshots, 6 clones, 2 restored chains, 40 growths, 4 hot-plugs, 60 replacements, 17 rebalanced replicas and 53 periods of packet loss. Only 3 migrations of Linux guests completed under those faults, and 36 failed. Two earlier runs completed 22 and 20. |
| Three QEMU guests with partial blocks, discards, large requests and device resets, under faults of agents and store nodes | No violation in 158 attempts, of which 132 completed. |
| The four `paced` stages | Not run here, since they need an idle machine. At `1f105c2d` on 8 CPUs, `paced-kill` kept P1 to P5, and its longest request took 548 ms. |

**The wait for `store abandon`** stopped three runs of this audit, with seed 7410. Each time a host lost power, one voter was wiped before the disk's next user had verified the others, and another voter restarted.
The store cannot tell that restart from a rollback, so it waits, as [the guarantees](../../docs/guarantees.md) say. No data is lost, but the disk needs an operator, and neither the seeded nemesis nor the benchmark gives that command.
A copy of the nemesis that gives it passed seed 7458, but its timing differed and it never needed the command. The stage `disks` has the step, and one of its runs used it and had a valid history.
`stores` passed three of three runs with its own seed. It can fail again until the benchmark's operator has that step.

**The stall of seed 7461** fell in 6 s in which all four store nodes in use twice answered no host, and just before which the controllers had changed their leader. The VM's handoff was in doubt meanwhile, with a pause of 4.4 s.
All nodes' data and the guests' history files were on one device with the compilers' output, so a stall of that device is the likely cause. That was not proven. The same seed passed with its files on tmpfs.
An earlier upgrade run, seed 7431 at `64a8c20e` and a load average of 229, had such stalls on that device too, of up to 18 s, and a command that timed out.
