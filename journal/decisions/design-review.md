# Design review

A model that had written none of the code reviewed it, starting from commit `d3c8dc0`.

## Method

- `deadcode`, with and without tests and the `testhooks` tag.
- A throwaway `go/types` pass for what that misses: fields that nothing reads or writes, protobuf fields, methods that count as
  reachable through reflection, tests without an assertion, and functions with similar tokens.
- A duplicate detector at four lines, the import graph, and `--help` of every command against the docs.
- Reading: the command line, the reports and most of the docs in full; the agent, the controller's core, the VMMs and the tools in part.
  For the store, the block device and the simulation, only each file's list of functions and the places that the tools named.

The tools ran again on the code that was added during the review, and found nothing new.
`deadcode` found nothing that no test reaches. Most findings were small helpers that several packages had each written.

## Changed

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

## HTML reports

Both were rendered in headless Chromium, 1,280 and 420 pixels wide. The controller refuses a VM named `<script>`, so that name was given to
a scenario's group, and to a VM in a wave page that a test builds. It stayed text.

| Seen | Change |
|---|---|
| A wave with a failed host said only "finished", in red | It names the failures |
| The host axis had ticks at 0.5 and 1.5 | Whole numbers |
| The IOPS tile said 4,986 and the totals 4987 | Both round |
| A row "carried requests" in a table of milliseconds | "carried latency" |

## Installation

At commit `e6c0744`, `drainless demo` passed as the user `nobody` in three ways: `make demo` in a clone of a `file://` URL, the Debian
package installed with `dpkg --root`, and the unpacked tarball. The last two ran after the clone was deleted.

## Left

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
