# Design reviews

Each was by a model that had written none of the code.

## Release 0.4.0, from commit `f2d46ce0`

### As a new user

This came before any code was read, with only the README and `docs/`.

| Trial | Result |
|---|---|
| `drainless demo` as an ordinary user, outside any checkout: from the unpacked Debian packages, from the tarballs, and from programs built in a clone of a `file://` URL | Valid with no violation each time. So was `make demo` in that clone. |
| The README's five commands, as that user | They work. |
| The tutorial, as root in a network namespace, with a guest and QEMU that the ordinary user had built | The wave moved the guest twice, with pauses of 16 and 20 ms, and its TCP connection stayed open. |
| The cloud image example, with a Debian 12 qcow2 image made by `mmdebstrap`, with cloud-init and systemd-boot. Debian's own image was not available | As written it was refused, because this machine's KVM supports no named CPU model. With `--accelerator tcg` and `--nic`, it booted under UEFI, grew its root, took a DHCP address, accepted the password on the console, and moved by `vm migrate` and by a wave. |
| On that guest: hot-plug, a snapshot, growth, a wave, an incremental export, a restore, `qemu-img convert` of the chain, and a clone | All four copies had the guest's own MD5 of the disk. |

### Method

- `deadcode` with and without tests, a duplicate detector at six lines without generated code, and a throwaway pass for functions with similar tokens or equal names, and for tests without an assertion.
- Every word that the code has gained since 0.3.0, and every use of the environment, a build tag, `GOMAXPROCS`, the stand-in and a barrier.
- Read in full: `handoff`, the agent's replacement, snapshots from the client to the backup files, the libvirt driver and its lease server, page copies and multifd, the witnesses and the grants.
  In part: the engine's layers and paged index, the block device, hot-plug, reboot permits, the leader, shared replica groups and rebalancing.
  Not read: the store's replication and repair, the network code and the wave scheduler.

### Changed

| Finding | Change |
|---|---|
| **A way to lose data.** `vm attach` gave a stand-in any disk, which its next start overwrote. Only `vm create --attach` asked | It needs `--overwrite`. The API has no such guard |
| `vm delete` of a UEFI VM deleted its variables' disk, and every snapshot of the VM then showed as `damaged` although its other disks could be read | The snapshots lose only that disk |
| A wave without a hook printed each empty host as "blocked: it is patched" | That state is not listed |
| The cloud image example named neither TCG, a NIC nor `qemu-utils`, and a second try failed on the kept cloud-init disk. An import's error said that sizes cannot change | The page and the message say so |
| Unused: `rawsocket.ReadAt` and `WriteAt`, and `pages.NewHoleTest` with its hook in the sender | Removed |
| The ring size and the replacement of a file on tmpfs stood twice, and a division that rounds up five times | `DiskSpec.GetRingSize`, `atomicfile.ReplaceWithoutSync`, `intmath` |
| Three metaphors in names, and three comments of scenarios outside the glossary's terms | Renamed |
| The fix of a flaky mutation test let `TestSnapshotsAreConsistentUnderFaults` pass with a snapshot from after its faults | It needs one from during them again |

### Does a daemon behave differently under a test or the benchmark?

No branch for tests was found in a production program. The nearest is the rule for [several agents on one machine](#left). No daemon reads a variable of the benchmark, `test/layout` keeps `internal/testing` out of their imports,
and without the tag `testhooks` every mutation is a constant. These differences remain:

| Difference | Effect on a figure |
|---|---|
| A scenario with faults or storage latency runs the test build, with an injector on each link and the replicas' records | It can only add work. The report names the build. |
| The benchmark sets each node's `GOMAXPROCS` from its share of the machine | It is only the upper bound of the daemon's own adjustment, and is in the report. A real node has more. |
| Only a stand-in pre-copies before a barrier. QEMU begins at it | The storms' simultaneous pauses describe stand-ins. QEMU guests would pause over a longer time. |
| At a barrier, an agent announces its pause ahead, confirms the quorum once, and defers teardowns for 1 to 3 s. With 4 or more pauses open, it also delays probes and explicit fences | These constants were tuned on the storm scenarios, and an operator gets the barrier's only with `host drain --synchronized`. The deferral moves teardowns out of the first second of the I/O stall's window, and delays "safe to reboot". |
| A stage may grow by a fifth to become a wave's last | The fraction was chosen on the fleet benchmark, where it saves a stage. It applies to every wave. |
| `wave plan` takes a stand-in's dirty rate from its definition | It predicts throttling for a stand-in that has never moved, and says "unknown" for such a QEMU guest. |

### Left

| Finding | Reason |
|---|---|
| **One of several agents on a machine is reported safe while the others run VMs** | [The fix was reverted](../bugs/waves/second-agent-leaves-machine-safe.md), because hosts may be processes of one machine. It is a documented limit. |
| The attribution of an error to neither host stands three times, and a loop that closes descriptors twice | One statement each. |
| QEMU's and libvirt's drivers each have a process that holds the disks' sockets | They end on different events: one at the death of its agent, and the other at the next message of QEMU. |
| SplitMix64's finalizer is in the engine's digests, the backups' checksums and the checker's stamps | Three formats that must not change together. |
| `TestComparePolicies` only prints a table | It is a measurement, and is skipped without its flag. 32 others have no assertion of their own. The four of those that were opened assert through a shared test or fixture. |
| `bystander`, `victim` and `straggler` | The first is in the API and the report. The others are the usual terms of compaction and of scheduling. |

## An earlier review, from commit `d3c8dc0`

### Method

- `deadcode`, with and without tests and the `testhooks` tag.
- A throwaway `go/types` pass for what that misses: fields that nothing reads or writes, protobuf fields, methods that count as
  reachable through reflection, tests without an assertion, and functions with similar tokens.
- A duplicate detector at four lines, the import graph, and `--help` of every command against the docs.
- Reading: the command line, the reports and most of the docs in full; the agent, the controller's core, the VMMs and the tools in part.
  For the store, the block device and the simulation, only each file's list of functions and the places that the tools named.

The tools ran again on the code that was added during the review, and found nothing new.
`deadcode` found nothing that no test reaches. Most findings were small helpers that several packages had each written.

### Changed

| Finding | Change |
|---|---|
| The switch from a controller's command to the handoff machine stood in the agent, the simulated fleet and the simulation, so neither simulation ran the agent's | `handoff.BindCommand`, `NewReplySender` and `AddToHello` |
| Three parsers of size flags. The daemons' two read `1,5GiB` as 15 GiB | `settings.ByteCount`, which refuses it |
| Five atomic file replacements and four fsync helpers. A disk export and the local cluster's state did not sync their directory | `atomicfile` |
| Three checks of `--advertise`, three queries of a lock's holder, a dozen cancellable sleeps | `settings.CheckAdvertiseAddress`, `filelock`, `clock.Sleep` |
| `scenario` had its own roles, phases, storage latency and VM limits, and the benchmark converted between them | It uses those of `pki`, `fault` and `guest/spec` |
| The name rule, the page limit, request ids, id arguments and `--handoff` each stood twice | Once each |
| Three `operations.go` mixed validation, metrics and backups. Each `version.go` only aliased a constant. `cli` mixed the console with QEMU's flags, and protobuf conversion with tables | Moved to files with one job |
| Unused: the controller's `Injector`, the local cluster's `Environment` and `BindAddress`, `DeviceInfo.Features`, `CorruptBlock.IsSettled`, `Engine.ReadSettled`, three fields of `figures.Pause` | Removed |
| No page listed the host agent's flags. Two pages disagreed on certificate rotation | `docs/reference.md` |

One change broke a test for 14 minutes: sharing `--handoff` changed an error message that another package checks.

Imports already pointed one way, which `depguard` enforces. Eleven tests have no assertion in their own body, and assert through their
fixtures. A list of every word in the code showed no metaphor worth a rename.

### HTML reports

Both were rendered in headless Chromium, 1,280 and 420 pixels wide. The controller refuses a VM named `<script>`, so that name was given to
a scenario's group, and to a VM in a wave page that a test builds. It stayed text.

| Seen | Change |
|---|---|
| A wave with a failed host said only "finished", in red | It names the failures |
| The host axis had ticks at 0.5 and 1.5 | Whole numbers |
| The IOPS tile said 4,986 and the totals 4987 | Both round |
| A row "carried requests" in a table of milliseconds | "carried latency" |

### Installation

At commit `e6c0744`, `drainless demo` passed as the user `nobody` in three ways: `make demo` in a clone of a `file://` URL, the Debian
package installed with `dpkg --root`, and the unpacked tarball. The last two ran after the clone was deleted.

### Left

| Finding | Reason |
|---|---|
| The engine and the wire format each have `BlockState` and a CRC function. `history` has its own epoch and block size | Separate formats with separate versions. The checker must share nothing with what it checks. |
| The two VMMs start and kill processes similarly | A stand-in is reaped through a pidfd so that thousands need no thread, and can be revoked while it starts. QEMU locks its own pid file. Only the lock query is the same. |
| The agent replaces its runtime files itself | It needs a fixed temporary name, which a crash cannot multiply. |
| Each daemon's `Config` lists the same dependencies | Declarations, with no logic. |
| One-line helpers such as `formatID` and `divideRoundingUp` | A shared package would be longer than they are. |
| Several test packages have their own `waitUntil` | They differ in clock and timeout, and changing a fault test's timing needs its own review. |
| `engine.MemoryFileSystem` and a few accessors serve only tests and the simulation | Other packages' tests import them, and the linker drops the file system. |
| `inject.ListNodes`, `inject.ListCandidates`, `workload.PermuteIndex` and a few errors are exported for no other package | They are in use, and `internal` already hides them. |
| API fields that no Go code reads | `--output json` prints them. |
