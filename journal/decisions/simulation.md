# One simulation of the whole system

## Problem

The store, the block device, the handoff and the controller each had a seeded test against stand-ins for their
neighbours. None could find a bug that needs two of them to disagree. The target was a million handoffs, a fault in
each, in five minutes on 12 cores: 3.6 ms of CPU per handoff.

## Choices

- **The production controller core.** A small controller of our own was the fallback, for speed. It was not
  needed: the first version, with the real core and its store sessions, cost 1.1 ms per handoff. All four bugs that
  the seeds found were in the core, so a stand-in would have found none.
- **A guest that works on demand.** The guest submits only when a phase or a fault asks for it, so a partition of a
  second costs no more requests than one of a millisecond. About seven requests complete per handoff, and a pause
  carries three. A guest with a fixed rate was not tried.
- **An online register check.** A write and the reads that return it are adjacent in any linearization, so a
  history is atomic unless two such groups each precede the other. That needs a few entries per sector and fails
  at the wrong read. Porcupine checks this check on 5,000 random histories.
- **Processes for parallel runs.** Crash points and mutations are global variables. A crash is a panic that the
  agent's event catches, after which the agent's objects are abandoned with whatever locks they hold.
- **Weights per seed.** Half of the fault kinds are off in each seed, so the others meet often.

## Independent faults were not enough

Share of seeds that end in a P1 violation under a mutation:

| Mutation | Independent faults (300 seeds) | With `minority-write` (1,000 seeds) |
|---|---|---|
| `drop-configuration-version` | 0 | 4.2% |
| `drop-seal-inheritance` | 0.3% | 8.8% |

Both need a write that stays on one replica for a long time, a second fault aimed at that replica or at the guest,
and then reads before another write covers the block. `minority-write` arranges exactly that.

## Bugs in the product

1. **An attempt stayed open for ever after a failover** (one seed, after a million handoffs without it).
   The destination's arrival causes no write. A `vm stop` then wrote the VM with its new owner, but
   not the attempt. The next leader saw no change of owner, so it never marked the arrival, and the VM could
   neither stop nor move. The core now derives the arrival from the VM's record at load.
2. **A remedy that was refused** (6 of 2,500 seeds). A graceful stop waited behind an unresolvable handoff, and the
   remedy named `migration resolve`, which refuses a VM that is stopping. It now names `vm stop --force`.
3. **An attempt whose destination ran the VM under a lower grant never closed** (1 of 25,000 seeds). After wrong
   confirm-downs, a delayed cold start ran on the destination of a later attempt. The core waited for that host's
   binding answer, which a running host cannot give. It now closes the attempt when the destination is the owner.
4. **A VM in doubt was shown as running** (1 of 25,000 seeds). After a restore of etcd, the old open attempt closed in
   the same step that would have adopted the owner's real one, and nothing queued the VM again. The operator
   had no migration to resolve. Closing an attempt now queues the VM in that case.
5. **A full grant list hid hosts** (found by reading; no seed has 256 host boots). The replica dropped its oldest
   attempts. One of them can be a destination that runs the VM and has not fenced yet, and a cold start from a
   stale record would not have asked it. Refusing further grants would block the cold start that clears the list.
   Instead one entry with a name that no host has replaces the dropped ones, so the start waits for an operator.

None of the first four broke P1 to P4: each left a VM stuck. Each has a regression test in `internal/controller/core`,
and the fifth one in `internal/store/replica`.

## A loss of data

A second million handoffs lost one acknowledged write (seed 1000196 at `d084eb4`): the engine took a corrupt block in its
last commit for a torn write. [last-commit.md](last-commit.md) has the options and the fix. The case needs four faults
within milliseconds, so it now has a combined fault, which loses a write in 1.2% of the seeds without the fix.

## An old copy that came back

Seed 14651 at `dd02e57` broke P3 with two wrong `host confirm-down` commands in a row. A cold start under grant 35 presumed the host of
grant 34 down. Its own target was then confirmed down, started all the same, and held the disk. The controller gave that target up, and
with it the grant against which it judged the old copy superseded. When the old host reconnected, it became the owner, and a migration
gave it grant 36, above the fence.

The controller now compares with the VM's last grant while a start has no target, and keeps that bound when the start fails for good.
The defect was not new: other changes had moved the seeds' traces. `TestPresumedDownCopyStaysSupersededAfterItsSuccessorIsGivenUp`
covers the first part, and `TestPresumedDownCopyStaysSupersededAfterTheLastFailedStart` the bound after eight failed starts. The
second fails without the bound, with one that is higher or lower by one, and with the owner's grant as the bound.

The bound forgets no presumed-down copy: each has a grant below that of the start that presumed it down, and so below the last. Only
a copy under the last grant can return, and nothing has fenced that one. Reading this code found two other defects, which no seed had:

1. **The bound applied to every host.** After a restore of etcd, the record can name a host that is really down while the VM runs on a
   disconnected one. Eight failed launches raised the bound above that copy's grant, and the controller stopped a healthy guest when its
   host reconnected. The record now names the presumed-down hosts in `stop_scope`. A separate bound for those hosts would be simpler,
   but a controller of the previous version would ignore it and break P3, so it would need a new format version. Ignoring the scope
   only gives the earlier behaviour. The test is `TestFailedStartSupersedesOnlyTheHostsThatItPresumedDown`.
2. **An operator's grant superseded nothing.** After a wrong `confirm-down` and an import into the lost VM's disk, the old copy became
   the owner again, and a migration before its next request would have given it a grant above the import's fence. `GrantDisk` now
   supersedes all earlier grants. The simulation has no imports. The test is `TestOperatorGrantSupersedesTheCopyOfAHostThatIsConfirmedDown`.

## Wrong guesses

- A liveness violation in seed 2002472 at `31130d0` was the simulation's. A slow route kept the host, the only witness, from a
  rolled-back node, and the cluster counted as settled. A wipe then lost a second replica, and the store waited, as it must.
  After a rollback, settling now waits for the slow routes to end.
- The first failures, 35 of 2,500 seeds, were segments that stayed degraded after a restore of etcd. They looked like a
  controller bug. The simulated store daemon sent only reports that differed from the last, whereas the real one
  also repeats a report when the controller asks. It now uses the replica's own list of changed reports.
- One P3 violation in 15,000 seeds was the oracle's. A new boot's agent crashed before it took an epoch, and the oracle
  took the older boot's hold as the end of the new one. A boot is now ordered by its grant from its start.
- The simulated operator at first resolved only a VM in state paused. A VM can also be starting behind an
  unresolvable handoff, so the operator now follows the remedy that the controller prints.

## Further seed ranges

Runs of 25,000 seeds each, with `-workers 10 -max-violations 20` on the same machine under load. They include
two-replica reads, coalesced messages and about 10,000 combined faults each against a node's last commit.

| `-first-seed` | Commit | Handoffs | Violations | Time | Trace hash |
|---|---|---|---|---|---|
| 1000001 | `babd35f` | 1,000,002 | 0 | 93 s | `a4328fc1b5fb517c` |
| 2000001 | `babd35f` | 1,000,000 | 0 | 142 s | `546887663d349ba3` |
| 3000001 | `babd35f` | 1,000,000 | 0 | 114 s | `8cba3219134a1248` |
| 4000001 | `9d371d0` | 1,000,000 | 0 | 68 s, on 14 workers | `ed5c4c848c528258` |
| 5000001 | `ffb9435` | 1,000,000 | 0 | 341 s, on 7 workers | `e584b3a811b479ad` |
| 6000001 | `ffb9435` | 1,000,000 | 0 | 301 s, on 7 workers | `7b7d0ee95360e491` |
| 7000001 | `ffb9435` | 1,000,000 | 0 | 189 s, on 8 workers | `a048e2c1102b42ba` |

The range from 5000001 has the same trace hash without `stop_scope`, so only the core's tests cover that field.
