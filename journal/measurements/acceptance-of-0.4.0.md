# Release 0.4.0 against its requirements

Figures are the worst of three runs on 32 idle vCPUs, unless a row says otherwise. "Earlier" marks a figure from before the last changes of this release, which was not measured again.
[Performance](../../docs/performance.md) has the methods. Guests are stand-ins or emulated Linux; none has run on virtualization hardware.

## Formats

| Format | 58714f6 | 1396873 | e5a5bb6 | 0.4.0 |
|---|---|---|---|---|
| `controller_records` | 2 | 3 | 3 | 4 |
| `grant`, `handoff_protocol` | 1 | 2 | 2 | 3 |
| `runtime_directory` | 1 | 1 | 1 | 2 |
| `store_client_state` | 2 | 3 | 3 | 3 |
| `store_log` | 2 | 3 | 3 | 5 |
| `store_metadata` | 2 | 3 | 4 | 4 |
| `store_protocol` | 2 | 3 | 3 | 4 |
| `backup`, `handoff_record`, `history`, `inflight_log`, `standin_guest` | 1 | 1 | 1 | 1 |

## Missed

Each Speed line names the entry with its profile, its roofline and the attempts.

| Line | Target | Figure | Entry |
|---|---|---|---|
| Line rate, Speed 6 | A stand-in's first round at 10 GiB/s | 9.2; 10.4 to 10.6 when undisturbed | [Memory transfer](../decisions/memory-transfer.md) |
| Line rate, Speed 6 | A QEMU guest at 5.2 GiB/s, and twice plain QEMU's 2.6 to 2.8 | 5.56, 5.27, and 4.35 in a disturbed run | [Multifd](../decisions/qemu-multifd.md) |
| Storm, Speed 4 | `storm-mixed` valid, pause p99 50 ms, 15 s, 100 ms added to the stall | Two of three runs valid; pause p99 83 ms; 51 s; the databases' stall p99 4,025 ms, with no control run | [Work order](../decisions/work-order.md) |
| Storm, Speed 4 | `storm-full` valid, pause p99 100 ms | All valid; 100.6, 95.7 and 99.7 | The same |
| Storm, Speed 5 | `host-full-queues` adds at most 50 ms to the stall p99 | Adds 51, 45 and 32 to one control run's 6 | The same |
| Storm, Speed 6 | On separate machines, pause p99 50 ms and p99.9 100 | 79 and 113; the other runs had 54 and 79, 54 and 69 | [Separate machines](../decisions/storm-on-separate-machines.md) |
| Storm, Speed 7 | 400,000 writes and 900,000 reads a second | 213,000 and 535,000. Earlier: Ceph 13,300 and 131,000, and 37,200 writes on a disk. The stalls of 635 ms are another process's flush | [I/O path](../decisions/io-path.md) |
| Fleet, Speed 5 | Migrations resume within 5 s | 5.7 s, one run | [Full fleet](full-fleet.md) |
| Fleet, Speed 5 | A page within 200 ms | 31 of 2,471 took longer, up to 461 ms | The same |
| libvirt, Speed 5 | Gap p99 under 100 ms | 120 and 104, two runs, mostly the emulator's translation | [The gap](libvirt-gap.md) |
| Disks, Speed 7 | A clone at 1 GiB/s | 0.64 | [Snapshots](../decisions/snapshots.md) |
| Audit, Must 2 | Ten new seeds, `tools/audit/run` and the upgrade pass | 9 of 10 seeds, and 21 of 22 stages: after three faults at once a disk waited for `store abandon`, which those tools do not give. One of two upgrade seeds stalled for 6.3 s on an overloaded machine, and passed on tmpfs | [The audit](promise-audit.md) |
| Audit, Must 5 | Each open bug has an expected-failure test | 15 have one. Six known issues depend on timing or on load, and have none | |

Two things that were to be built were not: a cheaper request at light load, and one fence frame per store node. [Work order](../decisions/work-order.md) has the attempts and the reason.

## Met

| Known losses | Figure |
|---|---|
| Must 1: the rows have left the known issues | [All 20](closed-known-issues.md). The NIC's reset stands in the guarantees |
| Must 2: N1 to N8 | The scripts of N1 to N3 pass. The tests of N4 to N8 [fail on e5a5bb6](regression-scripts.md) |
| Must 3: no operator's step | `TestNoSingleFailureOrFullRestartNeedsAnOperator`. It does not wipe a host |
| Must 4: two million simulated handoffs | See the audit below |
| Must 5: the regression scripts | See the audit below |
| Must 6: upgrade and demo | `TestRollingUpgradeFromTheRelease`, `TestUEFIGuestsOfTheReleaseKeepTheirVariables`; [the costs](cost-of-the-fixes.md) |

| One owner for each decision | Figure |
|---|---|
| Must 1: one writer, no effects, no text | [Static tests](../decisions/core-invariants.md). Text is compared only to convert earlier releases' data, and for etcd's and QEMU's own messages |
| Must 2: pure functions, and 200 methods | Four table tests. `Core` has 196 methods |
| Must 3: a removed write fails a test | 20 of 20 on a new seed, and all 265 that are one line |
| Must 4: no code for refused releases | What remains opens their data or adopts their QEMU. `TestStoredDataOfEachReleaseOpensWhole`, `TestBackupOfEachReleaseIsRestored` |
| Must 5: no weaker fault test | [All 86 removed tests are traced](loosened-checks.md). Two paths had lost their tests, and have them again. Shared helpers were not compared |

| Line rate | Figure |
|---|---|
| Must 1: N10 to N12, many queues and vCPUs | The scripts pass. Earlier: 54 to 68 ms with 16 disks, and 28 to 33 with 64 vCPUs. On QEMU 7.2, [its own 212 ms](../decisions/qemu-device-pause.md) fail `many-vcpus-drain-never-ends` |
| Must 2: 48 GiB | Earlier: the stand-in pauses for 1.9 ms and 2.0 in a rollback, against 1.7 and 1.2. The KVM guest, in its firmware, for 17 and 66 |
| Must 3: `echo` and `paced` | 0 of 200 migrations in one run, against 30 of 30 for plain QEMU in another. Pause p99 1.8 ms |
| Must 4: faults in each round | `TestFaultsInEachRoundOfAMigrationWithChannels` |
| Speed 5: `full-host` in 6 s | 5.0 s, against 33.6. The longest pause is 2.2 ms, and no request takes 200 ms. Its stall p99 rose from 11 to 24 ms. Earlier, on cold memory: 12.3 s |
| Speed 7: `fast-dirty`, spare bandwidth, `noisy-neighbour` | 2.1 times its memory; 94 to 98% in a variant of N11's script; commit p99 12.4 ms, against the release's 9.1 |

| Storm | Figure |
|---|---|
| Must 1: 2,000 pauses on separate machines | p99 79, 54 and 54 ms, and 99.5% began within 55 ms. 72 host and 6 store machines were left out before each run. Of [six earlier runs](../decisions/storm-on-separate-machines.md) with less selection or none, four missed this line |
| Must 2: N13, N14 and 1% loss | The scripts pass. Pause p99.9 87 and 82 ms, in two runs of 1,767 and 1,850 handoffs on a busy machine |
| Must 3: `storm-large-disks` and `brownout` | Valid, with no request over 200 ms, against 9,705. `brownout` has 4, as before |
| Speed 5: the stall of `storm-large-disks`, and the pause of `host-full-queues` | Adds 30 ms; 4.3 ms |

| Fleet | Figure |
|---|---|
| Must 1: 3,000 hosts within an hour | 53 minutes, in one run of simulated hosts at five times real speed. Two runs of earlier code, at ten times, took 83 and 76 |
| Must 2: 20 TiB within 24 GiB | Earlier: 8.1 GiB, over computed data. Overwrites at 60% full ran for four rounds, on 8.8 GiB |
| Must 3: 24 real nodes | Earlier: one run with a rebalance of 20.2 GiB |
| Must 4: upgrade at 60% full | `test/upgrade`, and the audit below. [The chance of a loss](../../docs/internals/replica-groups.md) is stated |
| Speed 5: memory | Leader 7,866 MiB, and etcd 3,058 of 3,072 MiB |
| Speed 6: the whole fleet | 6,276 handoffs in the slowest minute, and a plan in 15.4 s |
| Speed 7: links, memory and restart | 2,575 links; 0.06 cores for 5,000; a further TiB adds 0.35 GiB and 0.6 s. The whole restart at 4 TiB takes 4.9 s |
| Speed 8: rebuild | On 8 cores: 314 MiB/s, and a neighbour's p99.9 of 15.9 ms. A simulated rack takes 39 minutes |

| Mixed fleet, all earlier | Figure |
|---|---|
| Must 1: KVM | 30 of 30 migrations on three QEMU versions, [in emulated hosts](../decisions/kvm-test-hosts.md) |
| Must 2: N9, N15 and seeded fleets | The scripts pass, and 1,000 of 1,000 fleets |
| Must 3: a killed replacement | `TestKillAtEachStepLeavesOneAgent`, `TestKillAtEachStepDuringAMigration` |
| Must 4: revocation and the read-only role | `TestRevokedHostLosesItsOpenConnections`, `TestViewerChangesNothingAndReadsNoGuestData` and others |
| Must 5: clients | `TestGoExampleRunsAWave`, `TestPythonExampleRunsAWave` |
| Speed 6: an agent's stall | 24.3 ms for a replacement, and 112 after SIGKILL, with the test in place of systemd |

| libvirt | Figure |
|---|---|
| Must 1: 100 migrations and a wave | One run, verified by fio |
| Must 2: faults in each phase | 132 cases. Five lost the guest's memory with the only QEMU that had it |
| Must 3: one host, and outdated images | `TestADomainRunsOnOneHost`, also with `restore --xml` |
| Must 4: hosts without libvirt | `TestAHostWithoutLibvirtRefusesOnlyItsVMs` |
| Speed 5: virtio-blk, and echoes | 14 times shorter than a baseline from a busy machine; 0 of 100 in two runs |

| Disks | Figure |
|---|---|
| Must 1: one cut | 86 snapshots under `crashes.yaml`. The history checker catches 3 dropped rules, and the store's simulation and scenarios the other 13 |
| Must 2: PostgreSQL | 20 of 20 clones |
| Must 3: races | 3,000 simulated seeds, and `test/storage`. Not tested: hot-plug on a full store, a store that fills during a clone, and an export during a failover. The pause's work was not measured |
| Must 4: a full store | `TestDeletingSnapshotsUnblocksFullStore`. The alert was evaluated once, on synthetic series |
| Speed 5: 1 s and 10 ms | 41 ms for a snapshot and 81 for a resize; 6.1 ms |
| Speed 6: 32 snapshots | Reads 97%, within the noise, and overwrites 95%. Earlier, on 8 cores: Ceph 41 to 55% |
| Speed 7: exports and limits | 14 to 363 MiB in 112 to 999 ms. An IOPS limit holds within 1%; the throughput limit was not measured |

| Audit | Figure |
|---|---|
| Must 1: the promises | [P1 to P4 held in every history](promise-audit.md) at 36649c1, with QEMU guests too. libvirt and some refusals have only their authors' tests |
| Must 2: the other parts | 124 of 127 [regression scripts](regression-scripts.md), with three allowed exceptions; 38 of 39 reproductions, and the other in six of seven runs; 4,132,025 simulated handoffs; [all 15 scenarios](acceptance-runs.md) with no violation |
| Must 3: a newcomer | The demo runs from the packages and a clone without root, and the tutorial's wave moves a networked guest |
| Must 4: the design | [No daemon has a branch for the benchmark](../decisions/design-review.md). The review did not read the store's replication, the network code or the wave scheduler |
